// A job and its variants in one table, and one plot of spend against sites served.

import * as api from "./api.js";
import { element, find, save, write } from "./dom.js";
import * as format from "./format.js";

const dialog = find("#variants");
const everyJob = find("#every-job");
const AMOUNTS = {
  sites_served: "Sites served",
  spent: "Spent",
  per_site_served: "Per site",
  revenue_won: "Revenue won",
  revenue_forgone: "Forgone",
  cost: "Cost",
};

/** The jobs and their costs that were last asked for. */
let asked = null;
let isLoading = false;
let latest = null;

/** The name of the job that it is a variant of, by the first note of its file. */
export const origin = (job) => job.answer?.notes?.[0]?.match(/^Variant of `([^`]*)`/)?.[1];

/** `jobs` are newest first. */
export async function showVariants(job, jobs) {
  const planned = jobs.filter((each) => each.answer?.cost != null).toReversed();
  const family = (each) => origin(each) ?? each.name;
  const own = planned.filter((each) => job && family(each) === family(job));
  find("#show-variants").hidden = planned.length < 2 || own.length === 0;
  if (!dialog.open) everyJob.checked = own.length < 2;
  // The others are held against the first.
  const listed = (everyJob.checked ? planned : own).toSorted((one, other) => !!origin(one) - !!origin(other));
  const version = listed.map(({ job, answer }) => `${job} ${answer.status} ${answer.cost}`).join();
  if (!dialog.open || isLoading || version === asked || listed.length === 0) return;
  isLoading = true;
  try {
    latest = await api.json(`watch/variants?jobs=${listed.map((each) => each.job)}`, { seconds: 600 });
    asked = version;
    write(find("#variants-error"), "");
    draw(listed);
  } catch (error) {
    write(find("#variants-error"), `That failed: ${error.message}.`);
  } finally {
    isLoading = false;
  }
}

function draw(listed) {
  const amounts = Object.keys(AMOUNTS).filter((key) => latest.table.some((row) => row[key] != null));
  const line = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const row = (figures, index) => {
    const link = element("a", { href: `#job=${listed[index].job}`, onclick: () => dialog.close() });
    link.append(`${index + 1}: ${figures.name}`);
    const change = index > 0 && figures.cost_change != null ? format.signed(figures.cost_change) : "";
    const numbers = amounts.map((key) => format.number(figures[key]));
    return line("td", [link, format.status({ answer: figures }).label, ...numbers, change]);
  };
  const headings = ["Plan", "", ...amounts.map((key) => AMOUNTS[key]), "Change"];
  dialog.querySelector("table").replaceChildren(line("th", headings), ...latest.table.map(row));
  // As an image, nothing in it can run.
  dialog.querySelector("img").src = `data:image/svg+xml,${encodeURIComponent(latest.plot)}`;
}

find("#show-variants").onclick = () => dialog.showModal();
find("#close-variants").onclick = () => dialog.close();
find("#save-table").onclick = () => latest && save(new Blob([latest.csv]), "variants.csv");
find("#save-plot").onclick = () => latest && save(new Blob([latest.plot]), "variants.svg");
