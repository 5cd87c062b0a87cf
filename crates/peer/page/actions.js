// What can be done with the chosen job.

import * as api from "./api.js";
import { find, save, write } from "./dom.js";
import * as format from "./format.js";
import { planPath, target } from "./reading.js";

const planAs = (format) => (job) => planPath(job, format);

/** By how the file's name ends. */
const DOWNLOADS = {
  gpkg: planAs("gpkg"),
  geojson: planAs("geojson"),
  parquet: planAs("parquet"),
  zip: planAs("shapefiles"),
  "bill.xlsx": planAs("xlsx"),
  csv: planAs("csv"),
  "bill.csv": planAs("bill"),
  "report.geojson": planAs("report"),
  json: (job) => `jobs/${job}`,
  stp: (job) => `jobs/${job}/file`,
};

const LOST_SUCCESSOR =
  "It was resumed by a job that has since been deleted. To start again, download its instance and make a new job of that.";
const MOST_PRIORITY = 8;
const MOST_COLLECTIONS = 10;

/** The jobs that this page has deleted. */
export const deleted = new Set();

let shown = null;
const priority = find("#set-priority");
/** The job and the priority that the control was last set from. An answer that repeats them leaves a choice alone. */
let shownPriority = null;

export const explain = ({ message }) =>
  target && message.includes("is forgotten") ? "one of the curve's solves was deleted. Solve it again under “Coverage and budget…”" : message;

export const complain = (error) => write(find("#job-error"), `That failed: ${explain(error)}.`);

function showLink(line, job) {
  line.hidden = !job;
  if (job) line.querySelector("a").href = `#job=${job.job}`;
}

export function offerActions(job, jobs) {
  shown = job;
  const { answer } = job;
  const successor = jobs.find((other) => other.resumes === job.job);
  showLink(find("#successor"), successor);
  showLink(find("#predecessor"), jobs.find((other) => other.job === job.resumes));
  const hasProof = answer?.assurance === "certify" && ["optimal", "optimal_rounded"].includes(answer.status);
  find("[data-download=proof]").hidden = !hasProof;
  write(find("#lost-successor"), job.lost_successor && !successor ? LOST_SUCCESSOR : "");
  find("#resume").hidden = !job.is_yours || !!successor || job.lost_successor || !["cancelled", "time_limit", "failed"].includes(answer?.status);
  find("#cancel").hidden = find("#priority").hidden = !job.is_yours || !format.isSearching(answer);
  find("#delete").hidden = !format.hasEnded(answer);
  if (shownPriority !== `${job.job} ${answer?.priority}`) priority.value = answer?.priority ?? 0;
  shownPriority = `${job.job} ${answer?.priority}`;
}

/** The peer first has to fetch its pieces from the whole fleet. */
async function collectCertificate(job) {
  while ((await api.json(`jobs/${job}/certificate`, { method: "POST" })).stage !== "ready") {
    await new Promise((resume) => setTimeout(resume, 500));
  }
}

const download = (path) => api.request(path, { seconds: 3600 });

/** Behind one address, a download may reach a peer that has not collected it. So it is tried ever more often. */
async function certificate(job) {
  let refusal;
  for (let round = 1; round <= MOST_COLLECTIONS; round++) {
    await collectCertificate(job);
    for (let tries = 0; tries <= round; tries++) {
      try {
        return await download(`jobs/${job}/certificate`);
      } catch (error) {
        if (error.kind !== "unavailable") throw error;
        refusal = error;
      }
    }
  }
  throw refusal;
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
    const file = `${name}${target ? `, ${target.words}` : ""}.${kind}`;
    save(await (kind === "proof" ? certificate(job) : download(DOWNLOADS[kind](job))), file);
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
    deleted.add(job);
  }
});
