// The chosen job: its figures, its chart and its map, and what can be done with it.

import * as api from "./api.js";
import { showTimeline } from "./chart.js";
import { find, save, write } from "./dom.js";
import * as format from "./format.js";
import { clearPlan, explainNoPlan, showPlan } from "./map.js";

const DOWNLOADS = {
  geojson: (job) => `watch/${job}/plan?format=geojson`,
  csv: (job) => `watch/${job}/plan?format=csv`,
  json: (job) => `jobs/${job}`,
  stp: (job) => `jobs/${job}/file`,
  proof: (job) => `jobs/${job}/certificate`,
};

const ACKNOWLEDGEMENTS = {
  by_one_site: "Stored at this fleet's one site.",
  without_quorum: "Stored at two sites, without a quorum.",
};

let shown = null;
/** Counts changes of job, each of which clears the chart and the map. */
let visits = 0;

/** Loads again whenever the version changes, one load at a time, and drops a load for a job since left. */
function follower(load, show, fail) {
  let loaded = null;
  let isLoading = false;
  return async (job, version) => {
    if (isLoading || loaded === `${job} ${version}`) return;
    isLoading = true;
    try {
      const content = await load(job);
      if (shown?.job === job) show(content);
      loaded = shown?.job === job ? `${job} ${version}` : null;
    } catch (error) {
      if (shown?.job === job) fail(error);
      loaded = error.kind === "refused" ? `${job} ${version}` : null;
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
  async (job) => JSON.parse(await (await api.request(DOWNLOADS.geojson(job))).text()),
  showPlan,
  (error) => explainNoPlan(`No map: ${error.message}.`),
);

/** With no job, `absence` says why. */
export function showJob(job, absence) {
  if (job?.job !== shown?.job || !job) {
    visits += 1;
    write(find("#job-error"), "");
    showTimeline([]);
    clearPlan();
    explainNoPlan(job ? "Drawing the map…" : absence);
  }
  shown = job;
  find("#job").hidden = !job;
  if (!job) return;
  showFigures(job);
  if (!job.answer) return;
  followTimeline(job.job, `${visits} ${job.answer.seconds} ${job.answer.status}`);
  followPlan(job.job, `${visits} ${job.answer.cost}`);
}

function showFigures(job) {
  const { answer } = job;
  const rounded = answer?.rounded && `The search rounds costs down to ${answer.rounded.decimals} decimals.`;
  const meaning = [format.status(job).meaning, rounded, answer?.failure, ACKNOWLEDGEMENTS[answer?.acknowledged]];
  const texts = {
    "#job-name": job.name,
    "#job-id": job.job,
    "#job-meaning": meaning.filter(Boolean).join(" "),
    "#cost": format.number(answer?.cost),
    "#lower-bound": format.number(answer?.lower_bound),
    "#gap": format.gap(answer?.gap),
    "#elapsed": answer ? format.duration(answer.seconds) : "–",
    "#nodes": answer ? format.count(answer.nodes, "search node") : "",
    "#share-text": `About ${Math.min(99, Math.floor(100 * answer?.share_done))}% done`,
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
    await action(shown).catch((error) => write(find("#job-error"), `That failed: ${error.message}.`));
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

onClick(find("#resume"), async ({ job }) => {
  const resumed = await api.json(`jobs/${job}/resume?edges=false`, { method: "POST" });
  location.hash = `job=${resumed.job}`;
});

onClick(find("#cancel"), async ({ job, name }) => {
  if (confirm(`Cancel ${name}? Its best tree is kept, and the search can be resumed.`)) {
    await api.request(`jobs/${job}/cancel?edges=false`, { method: "POST" });
  }
});
