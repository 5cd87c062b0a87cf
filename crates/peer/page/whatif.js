// The chosen job again, with one change: a route that was clicked, or something from the form.

import * as api from "./api.js";
import { element, find, write } from "./dom.js";
import { closePopup, onRouteClick } from "./map/pointer.js";
import { keepView } from "./map/view.js";
import { target } from "./reading.js";
import { remarks, submit } from "./upload.js";
import { forPage } from "./wording.js";

const dialog = find("#again");
const form = dialog.querySelector("form");
const fields = form.elements;

/** A card on the map has no such field. */
const TOO_FAR = /choose what is to be done under (“Sites that are too far”)/;
const BEFORE_A_BAN = "first run the job again with a choice under $1";

/** By its id, the job that each variant was made of on this page. */
export const parents = new Map();

/** The tickets of each variant whose submission has failed, which may have made a job all the same. */
const unsettled = new Map();

let chosen = null;
/** Ends what the form has under way. */
let sending = new AbortController();

/** Returns the id of the new job. */
export async function submitVariant(job, change, signal) {
  const body = JSON.stringify(change);
  const reply = await api.withFile(`jobs/${job}/what-if`, { method: "POST", body, seconds: 600, signal });
  const { name, file, obstacle, parameters, warnings } = reply;
  if (obstacle) throw new Error(forPage(obstacle));
  const query = Object.entries({ name, ...parameters }).filter(([, value]) => value != null);
  const key = `${job} ${body}`;
  if (!unsettled.has(key)) unsettled.set(key, new Map());
  const variant = await submit(new File([file], name), new URLSearchParams(query), signal, unsettled.get(key));
  unsettled.delete(key);
  remarks.set(variant, warnings.map(forPage));
  parents.set(variant, job);
  return variant;
}

async function solve(change, signal) {
  const variant = await submitVariant(chosen.job, change, signal);
  keepView();
  location.hash = `job=${variant}`;
}

/** `plan` is null until it has come. */
export function offerChanges(job, plan, isOfRoads) {
  chosen = job;
  find("#run-again").hidden = !plan;
  find("#click-hint").hidden = !plan?.geographic;
  if (!plan || dialog.open) return;
  const hasRevenues = plan.bill.some((row) => row.revenue != null);
  fields.revenue_factor.closest("label").hidden = !hasRevenues;
  for (const part of dialog.querySelectorAll(".along-roads")) part.hidden = !isOfRoads;
  write(find("#tariff-of"), isOfRoads ? "Class of road, or drop" : "Route, as A:B");
  write(find("#tariff-unit"), isOfRoads ? "Its price a metre, or never" : "Its cost");
  const classes = new Set(plan.bill.filter((row) => isOfRoads && row.status === "new").map((row) => row.class));
  find("#classes").replaceChildren(...[...classes].map((name) => new Option(name)));
}

function changeOfForm() {
  const text = (name) => fields[name].value.trim();
  const number = (name) => (text(name) ? Number(text(name)) : undefined);
  if (!text("tariff") !== !text("price")) throw new Error("A tariff needs both its fields.");
  if (!text("site") && (text("revenue") || text("place"))) throw new Error("Give the site's id.");
  const site = [text("site"), text("place")].filter(Boolean).join("@");
  const terms = text("terms") === "same" ? "" : `=${text("terms") || text("revenue")}`;
  if (site && !terms && !text("place")) throw new Error("Say what changes for the site.");
  return {
    reach: number("reach"),
    max_route: number("max_route"),
    too_far: text("too_far") || undefined,
    revenue_factor: number("revenue_factor"),
    tariff: text("tariff") ? [`${text("tariff")}=${text("price")}`] : [],
    site: site ? [site + terms] : [],
  };
}

/** Shows what went wrong in `complaint`, and says whether all went well. */
async function attempt(button, complaint, change, signal) {
  button.disabled = true;
  write(complaint, "");
  try {
    await solve(change(), signal);
    return true;
  } catch (error) {
    if (!signal?.aborted) write(complaint, button.form ? error.message : error.message.replace(TOO_FAR, BEFORE_A_BAN));
    return false;
  } finally {
    button.disabled = false;
  }
}

onRouteClick(({ name, spot, isLaid, isBanned, isForced }) => {
  // A variant is of the job's own plan.
  if (target) return "";
  const question = element("b", {}, isLaid ? "Why this route?" : "Why not this route?");
  const answer = isBanned ? "This cable is banned." : isForced && "This cable is forced.";
  if (answer) return element("div", { className: "question" }, question, element("p", {}, answer));
  const complaint = element("p", { className: "error", role: "alert" });
  const offer = (className, words, named) => {
    const button = element("button", { className }, words);
    button.onclick = async () => {
      if (await attempt(button, complaint, () => ({ [isLaid ? "ban" : "force"]: [named] }))) closePopup();
    };
    return button;
  };
  const buttons = [offer("primary", isLaid ? "Ban it, and compare" : "Force it, and compare", name)];
  if (isLaid && spot) buttons.push(offer("", "Ban only this spot", spot));
  return element("div", { className: "question for-planners" }, question, ...buttons, complaint);
});

const showRevenue = () => (fields.revenue.disabled = fields.terms.value !== "");

find("#run-again").onclick = () => {
  form.reset();
  showRevenue();
  write(find("#again-error"), "");
  dialog.showModal();
};
fields.terms.onchange = showRevenue;
dialog.oncancel = fields.close.onclick = () => {
  sending.abort();
  dialog.close();
};
form.onsubmit = async (event) => {
  event.preventDefault();
  sending = new AbortController();
  if (await attempt(fields.again, find("#again-error"), changeOfForm, sending.signal)) dialog.close();
};
