// The chosen job: its figures, its chart and its map.

import { complain, explain, offerActions } from "./actions.js";
import * as api from "./api.js";
import { loadLayer } from "./background.js";
import { showTimeline } from "./chart.js";
import { isHuge, loadCountry, look } from "./country.js";
import { offerCurve } from "./curve.js";
import { element, find, mirror, write } from "./dom.js";
import { follower, leaveJob } from "./follow.js";
import * as format from "./format.js";
import { findParent, relatives } from "./lineage.js";
import { closeSearch } from "./map/search.js";
import { clearPlan, explainNoPlan, showLayer, showPlan } from "./map/view.js";
import { clearOutliers, showOutliers } from "./outliers.js";
import { acceptDetail, onReadingChange, planPath, rejectDetail, resetReading, target } from "./reading.js";
import { showBill, showChanges } from "./tables.js";
import { remarks } from "./upload.js";
import { showVariants } from "./variants.js";
import { offerChanges, parents } from "./whatif.js";

const ACKNOWLEDGEMENTS = {
  by_one_site: "Stored at this fleet's one site.",
  without_quorum: "Stored at two sites, without a quorum.",
};

let shown = null;
/** The shown job's, once it has come. */
let plan = null;
/** Where that came from, and the target that it is for. */
let [planSource, planTarget] = [null, null];
/** Why a newer one could not be had. */
let planFault = null;
let changes = null;
/** The states of the two jobs when `changes` was asked for. */
let compared = [];
/** What the table was last drawn from. */
let tabled = null;
/** Whether a variant is set beside its original, as it is until the user chooses another job. */
let followsParent = false;
/** The id of the job with the best answer to that, once it is known. */
let parent = null;
let others = [];

const [compareWith, wantsFindings] = [find("#compare-with"), find("#findings")];

const followTimeline = follower(
  (job) => api.json(`watch/${job}/timeline`),
  showTimeline,
  () => {},
);
const followPlan = follower(
  async (job, path) => ({ path, ...((!target && (await loadCountry(job, path, plan))) || { head: await loadLayer("plan", path) }) }),
  ({ path, head, onlySites, fault }) => {
    planFault = fault ?? null;
    if (!onlySites || !plan) {
      planSource = path;
      acceptDetail();
    }
    if (!head) return showTable();
    plan = head;
    showPlan(plan);
    showTable();
    followLayers();
  },
  (error) => {
    if (rejectDetail(error)) return showTable();
    planFault = explain(error);
    explainNoPlan(`No map: ${planFault}.`);
    showTable();
  },
);
const followRoads = follower(
  (job) => loadLayer("roads", `watch/${job}/plan?format=roads`),
  (roads) => showLayer("roads", roads),
  () => {},
);
const reportPath = () => (plan.source ? `${plan.source}&part=report` : planSource.replace("format=geojson", "format=report"));
const followFindings = follower(
  async (_, areWanted) => (areWanted ? loadLayer("findings", reportPath()) : null),
  (findings) => {
    showLayer("findings", findings);
    if (findings) showOutliers();
  },
  complain,
  () => {
    showLayer("findings", null);
    clearOutliers();
  },
);
function setChanges(newer) {
  showLayer("changes", (changes = newer && !isOvertaken() ? newer : null));
  showTable();
}
const followChanges = follower(
  async (job, earlier) => (earlier ? loadLayer("changes", `watch/${job}/compare?with=${earlier}`) : null),
  (newer, states) => {
    write(find("#compare-error"), "");
    compared = states;
    setChanges(newer);
  },
  (error) => {
    write(find("#compare-error"), `No comparison: ${error.message}.`);
    setChanges(null);
  },
  () => {
    write(find("#compare-error"), "");
    setChanges(null);
  },
);
const followParent = follower(
  (job) => findParent(shown, plan, others, parents.get(job)),
  (found) => {
    parent = found;
    compare();
  },
  () => {},
);

const state = (job) => `${job?.answer?.cost} ${job?.answer?.status}`;
const pair = () => [shown, others.find(({ job }) => job === compareWith.value)];
/** Whether a job has ended since it was compared. Nothing of an earlier tree may stand under its verdict. */
const isOvertaken = () => pair().some((job, side) => state(job) !== compared[side] && format.hasEnded(job?.answer));

/** A large plan takes seconds to come, and the search goes on meanwhile. */
function lag() {
  if (changes) {
    const isBehind = pair().some((job, side) => state(job) !== compared[side]);
    return isBehind ? "The map and the changes are a step behind the search." : "";
  }
  if (plan && planSource !== planPath(shown.job, "geojson")) return planFault ? `That failed: ${planFault}.` : "Working that out…";
  if (!plan || target || plan.cost === shown.answer?.cost) return "";
  const tree = plan.cost == null ? "has no tree" : `is of a tree that costs ${format.amount(plan.cost)}`;
  return `The map ${tree}. ${planFault ? `The latest cannot be drawn: ${planFault}.` : "The latest is on its way."}`;
}

/** What is minimised is not what is spent, where a site may be left unserved. */
function explainCost() {
  const pricing = format.pricingNote(shown?.answer);
  if (pricing) return pricing;
  const row = (name) => (target ? null : plan)?.bill.find((item) => item.class === name);
  const [spent, forgone] = [row("total")?.cost, row("revenue forgone")?.revenue];
  if (forgone == null && !format.countsForgone(shown?.answer)) return "";
  if (forgone == null || plan.cost !== shown.answer?.cost) return "The cost is what is spent, plus the revenue forgone.";
  const amount = format.money([spent, forgone]);
  return `The cost is ${amount(spent)} spent, plus ${amount(forgone)} of revenue forgone.`;
}

function showTable() {
  write(find("#cost-parts"), explainCost());
  const lagging = lag();
  for (const note of document.querySelectorAll(".lag")) write(note, lagging);
  const isWithheld = !!lagging && format.hasEnded(shown.answer);
  const sources = [plan, changes, isWithheld];
  if (sources.every((source, at) => source === tabled?.[at])) return;
  tabled = sources;
  const hasBill = plan?.cost != null && (plan.geographic || !!target || plan.bill.some((row) => row.revenue != null));
  if (changes) showChanges(changes);
  else showBill(hasBill && !isWithheld ? plan.bill : []);
  find("[data-download='bill.csv']").hidden = find("#detail").hidden = !hasBill;
  find("#outliers").hidden = plan?.cost == null || !plan.box || isWithheld;
  const news = plan && remarks.get(shown.job)?.filter((remark) => !plan.notes.includes(remark));
  write(find("#import-remarks"), (news ?? []).join(" "));
  offerChanges(shown, plan, !!plan?.isOfRoads);
  offerCurve(shown, plan);
  for (const part of document.querySelectorAll(".of-roads")) part.hidden = !plan?.isOfRoads;
  find("[data-download='report.geojson']").hidden = !plan?.geographic;
  find("#compare").hidden = !plan?.geographic || isHuge(plan);
}

/** The choice stays with its job as the list changes. */
function offerComparisons(own) {
  const wanted = followsParent && (parent ?? parents.get(own.job));
  const isThere = others.some(({ job, answer }) => job === wanted && answer?.cost != null);
  const chosen = isThere ? wanted : compareWith.value;
  const choices = [{ job: "", name: "No other job" }, ...others.filter((job) => job.answer?.cost != null)];
  mirror(
    compareWith,
    choices,
    () => element("option"),
    (option, { job, name, answer }) => {
      option.value = job;
      write(option, answer ? `${name} (${format.amount(answer.cost)})` : name);
    },
  );
  const kept = choices.find(({ job }) => job === chosen) ?? choices[0];
  if (compareWith.value !== kept.job) compareWith.value = kept.job;
  return kept;
}

function forgetPlan() {
  leaveJob();
  clearPlan();
  closeSearch();
  clearOutliers();
  write(find("#job-error"), "");
  write(find("#compare-error"), "");
  [plan, planFault, planTarget, changes] = [null, null, target, null];
}

onReadingChange((hasDetail) => {
  // A comparison would hide what was asked for.
  if (hasDetail) [compareWith.value, followsParent] = ["", false];
  if (planTarget !== target) forgetPlan();
  explainNoPlan("Drawing the map…");
  showTable();
  followLayers();
});

/** With no job, `absence` says why. */
export function showJob(job, jobs, absence) {
  if (job?.job !== shown?.job || !job) {
    resetReading(job?.job);
    forgetPlan();
    showTimeline([]);
    [compareWith.value, followsParent, parent] = ["", true, null];
  }
  [shown, others] = [job, jobs.filter((other) => other !== job)];
  if (changes && isOvertaken()) setChanges(null);
  showTable();
  if (!job?.answer) explainNoPlan(job ? format.status(job).meaning : absence);
  else if (!plan && !planFault) explainNoPlan("Drawing the map…");
  find("#job").hidden = !job;
  showVariants(job, jobs);
  if (!job) return;
  showFigures(job);
  offerActions(job, jobs);
  if (!job.answer) return;
  followTimeline(job.job, "", `${job.answer.seconds} ${job.answer.status}`);
  followLayers();
}

function followLayers() {
  if (!shown?.answer) return;
  const { job } = shown;
  followPlan(job, planPath(job, "geojson"), target ? "" : state(shown) + look(job));
  compare();
  if (!plan?.box) return;
  const wantsReport = find("#outliers").open || (plan.isOfRoads && wantsFindings.checked);
  followFindings(job, wantsReport && `${planSource} at ${plan.cost}`, "");
  if (!plan.geographic || isHuge(plan)) return;
  if (followsParent && plan.variant_of && !target) followParent(job, "", relatives(shown, others).map((other) => `${other.job} ${state(other)}`));
  followRoads(job, "", "");
}

find("#outliers").ontoggle = followLayers;

function compare() {
  const earlier = offerComparisons(shown);
  const canCompare = plan?.geographic && !isHuge(plan) && !target && shown.answer?.cost != null;
  followChanges(shown.job, canCompare ? earlier.job : "", [shown, earlier].map(state));
}

compareWith.onchange = () => {
  followsParent = false;
  compare();
};

function showFigures(job) {
  const { answer } = job;
  const rounded = answer?.rounded && `The search rounds costs down to ${answer.rounded.decimals} decimals.`;
  const meaning = [format.status(job).meaning, rounded, answer?.failure, ACKNOWLEDGEMENTS[answer?.acknowledged]];
  const amount = format.money([answer?.cost, answer?.lower_bound]);
  const texts = {
    "#job-name": job.name,
    "#job-submission": format.submission(job),
    "#job-id": job.job,
    "#job-priority": answer?.priority ? `, priority ${answer.priority}` : "",
    "#job-meaning": meaning.filter(Boolean).join(" "),
    "#cost": amount(answer?.cost),
    "#lower-bound": amount(answer?.lower_bound),
    "#gap": format.gap(answer?.gap),
    "#elapsed": answer ? format.duration(answer.seconds) : "–",
    "#nodes": answer ? format.count(answer.nodes, "search node") : "",
    "#share-text": `${answer?.nodes ? "Search" : "Root"} about ${Math.min(99, Math.floor(100 * answer?.share_done))}% done`,
    "#time-left": format.timeLeft(job.time_left),
  };
  for (const [selector, text] of Object.entries(texts)) write(find(selector), text);
  format.showStatus(find("#job-status"), job);
  find("#share-done").value = answer?.share_done ?? 0;
  find("#outlook").hidden = !format.isSearching(answer) || !!job.doubt;
}
