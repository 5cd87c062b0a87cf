// Spend against premises served, and the plan for a coverage or a budget.

import { element, find, save, write } from "./dom.js";
import { amount, money, number, signed } from "./format.js";
import { showTarget } from "./reading.js";
import { cancelTrials, lacksTrials, trace } from "./trials.js";

const STATUSES = { optimal: "Optimal", feasible: "Meets the target", infeasible: "No plan", unknown: "None found" };
const AMOUNTS = { spend: "Spend", per_premise: "Per premise", revenue: "Revenue", margin: "Margin", price: "Best if a premise is worth" };

const dialog = find("#curve");
const form = dialog.querySelector("form");
const fields = form.elements;

/** The ids of the job that the page shows, and of the one that this dialog is about. */
let [chosen, subject] = [null, null];
let latest = null;
/** Ends what is under way, if anything is. */
let tracing = null;

/** `plan` is null until it has come. */
export function offerCurve(job, plan) {
  chosen = job?.job;
  find("#show-curve").hidden = !plan;
  if (chosen !== subject) dialog.close();
}

function setTracing(controller) {
  tracing?.abort();
  tracing = controller;
  fields.trace.disabled = !!tracing;
  fields.stop.hidden = !tracing;
  write(find("#curve-progress"), "");
}

function clear() {
  latest = null;
  find("#curve-result").hidden = true;
  write(find("#curve-error"), "");
}

function verdict({ target, status, premises, spend, least_spend, most_premises }) {
  if (status === "infeasible") return `No plan meets ${target}, and that is proved.`;
  if (spend == null) return `No plan was found for ${target}.`;
  const bound = most_premises == null ? `none spends less than ${amount(least_spend)}` : `none serves more than ${number(most_premises)}`;
  const proof = status === "optimal" ? "That is proved optimal." : `A better one may exist, but ${bound}.`;
  return `For ${target}, this plan serves ${number(premises)} premises and spends ${amount(spend)}. ${proof}`;
}

function draw({ points, plot }) {
  const amounts = Object.keys(AMOUNTS).filter((key) => points.some((point) => Number(point[key] ?? 0) !== 0));
  const columns = amounts.map((key) => money(points.map((point) => point[key])));
  const line = (tag, cells, className = "") => element("tr", { className }, ...cells.map((cell) => element(tag, {}, cell)));
  const row = (point) => {
    const coverage = point.coverage == null ? "–" : `${(100 * point.coverage).toFixed(2)}%`;
    const figure = (value, at) => (value < 0 ? signed(value, columns[at]) : columns[at](value));
    const figures = amounts.map((key, at) => figure(point[key], at));
    return line("td", [coverage, number(point.premises), ...figures, STATUSES[point.status] ?? "Unproved"], point.target ? "total" : "");
  };
  const headings = ["Coverage", "Premises", ...amounts.map((key) => AMOUNTS[key]), ""];
  dialog.querySelector("table").replaceChildren(line("th", headings), ...points.map(row));
  // As an image, nothing in it can run.
  dialog.querySelector("img").src = `data:image/svg+xml,${encodeURIComponent(plot)}`;
  const aimed = points.findLast((point) => point.target);
  find("#curve-target").hidden = !aimed;
  find("#show-target").hidden = aimed?.spend == null;
  write(find("#curve-target p"), aimed ? verdict(aimed) : "");
  find("#curve-result").hidden = false;
}

const complain = (error) => write(find("#curve-error"), `That failed: ${error.message}.`);

async function solve(aim) {
  clear();
  setTracing(new AbortController());
  const { signal } = tracing;
  try {
    const traced = await trace(subject, aim, signal, (words) => signal.aborted || write(find("#curve-progress"), words));
    signal.throwIfAborted();
    latest = { ...traced, aim };
    draw(latest.curve);
  } catch (error) {
    if (!signal.aborted) complain(error);
  }
  if (!signal.aborted) setTracing(null);
}

form.onsubmit = (event) => {
  event.preventDefault();
  const kind = fields.aim.value;
  solve(kind ? { [kind]: fields.amount.value + (kind === "coverage" ? "%" : "") } : {});
};
fields.aim.onchange = () => {
  const isCoverage = fields.aim.value === "coverage";
  Object.assign(fields.amount, { disabled: !fields.aim.value, value: isCoverage ? 90 : "", max: isCoverage ? 100 : "" });
};
fields.stop.onclick = () => {
  setTracing(null);
  write(find("#curve-progress"), "Stopped.");
  cancelTrials(subject).catch(complain);
};
fields.close.onclick = () => dialog.close();
find("#show-curve").onclick = () => {
  if (subject !== chosen) {
    setTracing(null);
    clear();
  }
  subject = chosen;
  dialog.showModal();
};
find("#show-target").onclick = async () => {
  const { aim } = latest;
  if (await lacksTrials(subject)) await solve(aim);
  if (!latest || !dialog.open) return;
  dialog.close();
  showTarget({ words: latest.curve.points.at(-1).target, query: latest.query });
};
find("#save-curve").onclick = () => save(new Blob([latest.curve.csv]), "curve.csv");
find("#save-curve-plot").onclick = () => save(new Blob([latest.curve.plot]), "curve.svg");
