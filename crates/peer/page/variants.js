// A job and its variants in one table, and one plot of spend against sites served.

import * as api from "./api.js";
import { element, find, save, write } from "./dom.js";
import * as format from "./format.js";
import { family, origin, relatives, withBestFirst } from "./lineage.js";

const dialog = find("#variants");
const everyJob = find("#every-job");
const AMOUNTS = {
  sites_served: "Sites served",
  spent: "Spent",
  per_site_served: "Per site",
  revenue_won: "Revenue won",
  revenue_forgone: "Forgone",
  margin: "Margin",
  cost: "Cost",
};
const CHANGES = { spent_change: "Change in spend", margin_change: "Change in margin", cost_change: "Change in cost" };

/** What the table is of, and the jobs' costs when it was last loaded. */
let [subject, loaded] = [null, null];
let isLoading = false;
let latest = null;

function clear() {
  latest = loaded = null;
  find("#variants-priced").hidden = true;
  dialog.querySelector("table").replaceChildren();
  dialog.querySelector("img").removeAttribute("src");
}

/** `jobs` are newest first. */
export async function showVariants(job, jobs) {
  const planned = jobs.filter((each) => each.answer?.cost != null).toReversed();
  const own = job ? relatives(job, planned) : [];
  find("#show-variants").hidden = planned.length < 2 || own.length === 0;
  if (!dialog.open) everyJob.checked = false;
  const asked = `${job?.job} ${everyJob.checked}`;
  if (asked !== subject) clear();
  subject = asked;
  const candidates = everyJob.checked ? planned : own;
  const version = candidates.map(({ job, answer }) => `${job} ${answer.status} ${answer.cost}`).join();
  if (!dialog.open || isLoading || version === loaded || candidates.length === 0) return;
  isLoading = true;
  write(find("#variants-lag"), latest ? "These figures are a step behind the jobs." : "Loading…");
  try {
    // Its variants are held against the first. Another map's cost is no change from that.
    const members = job ? await family(job, own) : [];
    const kin = members.length > 0 ? await withBestFirst(members.toSorted((one, other) => !!origin(one) - !!origin(other))) : [];
    const listed = [...kin, ...(everyJob.checked ? planned.filter((each) => !kin.includes(each)) : [])];
    const table = await api.json(`watch/variants?jobs=${listed.map((each) => each.job)}`, { seconds: 600 });
    if (asked !== subject) return;
    [latest, loaded] = [table, version];
    write(find("#variants-error"), "");
    draw(listed, kin.length);
  } catch (error) {
    clear();
    write(find("#variants-error"), `That failed: ${error.message}.`);
  } finally {
    isLoading = false;
    write(find("#variants-lag"), "");
  }
}

function draw(listed, kin) {
  const amounts = Object.keys(AMOUNTS).filter((key) => latest.table.some((row) => row[key] != null));
  const changes = latest.table.some((row) => row.margin_change != null) ? Object.keys(CHANGES) : ["cost_change"];
  const line = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const column = (key) => format.money(latest.table.map((figures) => figures[key]));
  const row = (figures, index) => {
    const link = element("a", { href: `#job=${listed[index].job}`, onclick: () => dialog.close() });
    link.append(`${index + 1}: ${figures.name}`);
    // With no revenue to forgo, a site that is left out looks like a saving.
    const fewer = figures.margin == null ? latest.table[0].sites_served - (figures.sites_served ?? Number.POSITIVE_INFINITY) : 0;
    const doubt = (fewer > 0 ? `, with ${format.count(fewer, "site")} fewer` : "") + (figures.proved ? "" : ", unproved");
    // With other revenues, a lower cost may only forgo less.
    const isKnown = (key) => index > 0 && index < kin && figures[key] != null && (key !== "cost_change" || figures.same_revenues !== false);
    const change = (key) => (isKnown(key) ? format.signed(figures[key], column(key)) + doubt : "");
    const numbers = amounts.map((key) => column(key)(figures[key]));
    return line("td", [link, format.status({ answer: figures }).label, ...numbers, ...changes.map(change)]);
  };
  find("#variants-priced").hidden = !listed.some((job) => format.pricingNote(job.answer));
  const headings = ["Plan", "", ...amounts.map((key) => AMOUNTS[key]), ...changes.map((key) => CHANGES[key])];
  dialog.querySelector("table").replaceChildren(line("th", headings), ...latest.table.map(row));
  // As an image, nothing in it can run.
  dialog.querySelector("img").src = `data:image/svg+xml,${encodeURIComponent(latest.plot)}`;
}

find("#show-variants").onclick = () => dialog.showModal();
find("#close-variants").onclick = () => dialog.close();
find("#save-table").onclick = () => latest && save(new Blob([latest.csv]), "variants.csv");
find("#save-plot").onclick = () => latest && save(new Blob([latest.plot]), "variants.svg");
