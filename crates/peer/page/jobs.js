// The list of jobs.

import { element, find, mirror, write } from "./dom.js";
import * as format from "./format.js";

const NO_JOBS = "No jobs yet. Start with roads and sites, or a spreadsheet of towns.";

const row = () =>
  element(
    "li",
    {},
    element("a", {}, element("b"), element("span", { className: "status" }), element("small"), element("small")),
  );

function summary(answer, amount) {
  if (!answer) return "Not read yet";
  if (answer.cost == null) return "No tree";
  const gap = answer.status === "optimal" ? "" : `, gap ${format.gap(answer.gap)}`;
  const unspent = format.pricingNote(answer) ? " with premises forgone" : format.countsForgone(answer) ? " with revenue forgone" : "";
  return `${amount(answer.cost)}${unspent}${gap}`;
}

/** With an `obstacle`, this peer may not have heard of every job. */
export function showJobs(jobs, chosen, obstacle) {
  const doubt = jobs.length > 0 ? "This list may be out of date." : `This peer cannot read the jobs: ${obstacle}.`;
  write(find("#no-jobs"), obstacle || jobs.length > 0 ? "" : NO_JOBS);
  write(find("#jobs-doubt"), obstacle ? doubt : "");
  const amount = format.money(jobs.map((job) => job.answer?.cost), 2);
  const resumed = new Set(jobs.map((job) => job.resumes));
  mirror(find("#jobs"), jobs, row, ({ firstChild: link }, job) => {
    const [name, status, details, submission] = link.children;
    link.href = `#job=${job.job}`;
    link.ariaCurrent = job === chosen ? "true" : null;
    write(name, job.name);
    format.showStatus(status, job);
    write(details, summary(job.answer, amount) + (resumed.has(job.job) ? ", resumed" : ""));
    write(submission, format.submission(job));
  });
}
