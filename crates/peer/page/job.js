// The chosen job: its figures, its chart and its map, and what can be done with it.

import * as api from "./api.js";
import { showTimeline } from "./chart.js";
import { element, find, mirror, save, write } from "./dom.js";
import * as format from "./format.js";
import { findParent, relatives } from "./lineage.js";
import { clearPlan, explainNoPlan, isOfRoads, showLayer, showPlan, showRoads } from "./map.js";
import { showBill, showChanges } from "./tables.js";
import { remarks } from "./upload.js";
import { showVariants } from "./variants.js";
import { offerChanges, parents } from "./whatif.js";

const planAs = (format) => (job) => `watch/${job}/plan?format=${format}`;

/** By how the file's name ends. */
const DOWNLOADS = {
  gpkg: planAs("gpkg"),
  geojson: planAs("geojson"),
  csv: planAs("csv"),
  "bill.csv": planAs("bill"),
  "report.geojson": planAs("report"),
  json: (job) => `jobs/${job}`,
  stp: (job) => `jobs/${job}/file`,
  proof: (job) => `jobs/${job}/certificate`,
};

const ACKNOWLEDGEMENTS = {
  by_one_site: "Stored at this fleet's one site.",
  without_quorum: "Stored at two sites, without a quorum.",
};

const MOST_PRIORITY = 8;

let shown = null;
/** Counts changes of job, each of which clears the chart and the map. */
let visits = 0;
/** The shown job's, once it has come. */
let plan = null;
let changes = null;
/** Whether a variant has yet to be set beside the job that it was made of. */
let awaitsParent = false;
/** The id of that job, once it is known. */
let parent = null;
let others = [];

const [compareWith, wantsFindings] = [find("#compare-with"), find("#findings")];
const priority = find("#set-priority");
/** The job and the priority that the control was last set from. An answer that repeats them leaves a choice alone. */
let shownPriority = null;

/**
 * Follows one thing about a subject, such as a job's plan. What it showed of another subject is cleared at once, and
 * whatever comes for that later is dropped. It loads again whenever the version changes, one load at a time.
 */
function follower(load, show, fail, clear = () => {}) {
  let [current, loaded, isLoading] = [null, null, false];
  return async (job, about, version) => {
    const subject = `${visits} ${about}`;
    if (subject !== current) {
      [current, loaded] = [subject, null];
      clear();
    }
    if (isLoading || loaded === `${version}`) return;
    const isWanted = () => current === subject && subject === `${visits} ${about}`;
    isLoading = true;
    try {
      const content = await load(job, about);
      if (!isWanted()) return;
      show(content);
      loaded = `${version}`;
    } catch (error) {
      if (!isWanted()) return;
      fail(error);
      if (error.kind === "refused") loaded = `${version}`;
    } finally {
      isLoading = false;
    }
  };
}

const followTimeline = follower(
  (job) => api.json(`watch/${job}/timeline`),
  showTimeline,
  () => {},
);
const followPlan = follower(
  (job) => api.json(DOWNLOADS.geojson(job)),
  (newer) => {
    showPlan((plan = newer));
    showTable();
  },
  (error) => explainNoPlan(`No map: ${error.message}.`),
);
const complain = (error) => write(find("#job-error"), `That failed: ${error.message}.`);
const followRoads = follower(
  async (job) => JSON.parse(await (await api.request(planAs("roads")(job))).text()),
  (roads) => plan && showRoads(roads),
  () => {},
);
const followFindings = follower(
  async (job, areWanted) => (areWanted ? api.json(planAs("report")(job)) : null),
  (findings) => showLayer("findings", findings),
  complain,
);
function setChanges(newer) {
  showLayer("changes", (changes = newer));
  showTable();
}
const followChanges = follower(
  async (job, earlier) => (earlier ? api.json(`watch/${job}/compare?with=${earlier}`) : null),
  (newer) => {
    write(find("#compare-error"), "");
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
  (job) => findParent(shown, plan, others),
  (found) => (parent = found),
  () => {},
);

function showTable() {
  const hasBill = !!plan && (plan.geographic || plan.bill.some((row) => row.revenue != null));
  if (changes) showChanges(changes);
  else showBill(hasBill ? plan.bill : []);
  find("[data-download='bill.csv']").hidden = !hasBill;
  const news = plan && remarks.get(shown.job)?.filter((remark) => !plan.notes.includes(remark));
  write(find("#import-remarks"), (news ?? []).join(" "));
  offerChanges(shown, plan, !!plan && isOfRoads(plan));
  for (const part of document.querySelectorAll(".of-roads")) part.hidden = !plan || !isOfRoads(plan);
  find("#compare").hidden = !plan?.geographic;
}

/** The choice stays with its job as the list changes. */
function offerComparisons(own) {
  const wanted = awaitsParent && (parents.get(own.job) ?? parent);
  const isThere = others.some(({ job, answer }) => job === wanted && answer?.cost != null);
  if (isThere) awaitsParent = false;
  const chosen = isThere ? wanted : compareWith.value;
  const choices = [{ job: "", name: "No other job" }, ...others.filter((job) => job.answer?.cost != null)];
  mirror(
    compareWith,
    choices,
    () => element("option"),
    (option, { job, name, answer }) => {
      option.value = job;
      write(option, answer ? `${name} (${format.number(answer.cost)})` : name);
    },
  );
  const kept = choices.find(({ job }) => job === chosen) ?? choices[0];
  if (compareWith.value !== kept.job) compareWith.value = kept.job;
  return kept;
}

/** With no job, `absence` says why. */
export function showJob(job, jobs, absence) {
  if (job?.job !== shown?.job || !job) {
    visits += 1;
    write(find("#job-error"), "");
    showTimeline([]);
    clearPlan();
    write(find("#compare-error"), "");
    [plan, changes, compareWith.value, awaitsParent, parent] = [null, null, "", true, null];
    showTable();
    explainNoPlan(job ? "Drawing the map…" : absence);
  }
  shown = job;
  find("#job").hidden = !job;
  showVariants(job, jobs);
  if (!job) return;
  showFigures(job);
  if (!job.answer) return;
  followTimeline(job.job, "", `${job.answer.seconds} ${job.answer.status}`);
  followPlan(job.job, "", job.answer.cost);
  others = jobs.filter((other) => other !== job);
  compare();
  if (!plan?.geographic) return;
  if (awaitsParent && plan.variant_of) followParent(job.job, "", relatives(job, others).map((other) => other.job));
  followRoads(job.job, "", "");
  if (isOfRoads(plan)) followFindings(job.job, wantsFindings.checked, "");
}

function compare() {
  const earlier = offerComparisons(shown);
  const state = ({ answer }) => `${answer?.cost} ${answer?.status}`;
  const canCompare = plan?.geographic && shown.answer?.cost != null;
  followChanges(shown.job, canCompare ? earlier.job : "", `${state(earlier)} ${state(shown)}`);
}

compareWith.onchange = () => {
  awaitsParent = false;
  compare();
};

function showFigures(job) {
  const { answer } = job;
  const rounded = answer?.rounded && `The search rounds costs down to ${answer.rounded.decimals} decimals.`;
  const meaning = [format.status(job).meaning, rounded, answer?.failure, ACKNOWLEDGEMENTS[answer?.acknowledged]];
  const texts = {
    "#job-name": job.name,
    "#job-id": job.job,
    "#job-priority": answer?.priority ? `, priority ${answer.priority}` : "",
    "#job-meaning": meaning.filter(Boolean).join(" "),
    "#cost": format.number(answer?.cost),
    "#lower-bound": format.number(answer?.lower_bound),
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
  const hasProof = answer?.assurance === "certify" && ["optimal", "optimal_rounded"].includes(answer.status);
  find("[data-download=proof]").hidden = !hasProof;
  find("#resume").hidden = !["cancelled", "time_limit", "failed"].includes(answer?.status);
  find("#cancel").hidden = !format.isSearching(answer);
  find("#delete").hidden = !format.hasEnded(answer);
  find("#priority").hidden = !format.isSearching(answer);
  if (shownPriority !== `${job.job} ${answer?.priority}`) priority.value = answer?.priority ?? 0;
  shownPriority = `${job.job} ${answer?.priority}`;
}

/** The peer first has to fetch its pieces from the whole fleet. */
async function collectCertificate(job) {
  while ((await api.json(`jobs/${job}/certificate`, { method: "POST" })).stage !== "ready") {
    await new Promise((resume) => setTimeout(resume, 500));
  }
}

function onClick(button, action) {
  button.onclick = async () => {
    button.disabled = true;
    write(find("#job-error"), "");
    await action(shown).catch(complain);
    button.disabled = false;
  };
}

for (const button of document.querySelectorAll("[data-download]")) {
  const kind = button.dataset.download;
  onClick(button, async ({ job, name }) => {
    if (kind === "proof") await collectCertificate(job);
    save(await api.request(DOWNLOADS[kind](job), { seconds: 3600 }), `${name}.${kind}`);
  });
}

for (let step = MOST_PRIORITY; step >= -MOST_PRIORITY; step--) {
  const share = step === 0 ? "the usual share" : `${step > 0 ? "" : "1/"}${2 ** Math.abs(step)} × the usual share`;
  priority.add(new Option(`${step}: ${share}`, step));
}

priority.onchange = async () => {
  write(find("#job-error"), "");
  try {
    await api.request(`jobs/${shown.job}/priority?priority=${priority.value}&edges=false`, { method: "POST" });
  } catch (error) {
    complain(error);
    shownPriority = null;
  }
};

onClick(find("#resume"), async ({ job }) => {
  const resumed = await api.json(`jobs/${job}/resume?edges=false`, { method: "POST" });
  location.hash = `job=${resumed.job}`;
});

onClick(find("#cancel"), async ({ job, name }) => {
  if (confirm(`Cancel ${name}? Its best tree is kept, and the search can be resumed.`)) {
    await api.request(`jobs/${job}/cancel?edges=false`, { method: "POST" });
  }
});

onClick(find("#delete"), async ({ job, name }) => {
  if (confirm(`Delete ${name} from every peer, with its file and its progress? This cannot be undone.`)) {
    await api.request(`jobs/${job}`, { method: "DELETE" });
  }
});
