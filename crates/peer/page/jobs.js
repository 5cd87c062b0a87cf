// The list of jobs.

import { element, find, mirror, write } from "./dom.js";
import * as format from "./format.js";

const row = () =>
  element(
    "li",
    {},
    element("a", {}, element("b"), element("span", { className: "status" }), element("small")),
  );

function summary(answer) {
  if (answer?.cost == null) return "No tree";
  const gap = answer.status === "optimal" ? "" : `, gap ${format.gap(answer.gap)}`;
  return `${format.number(answer.cost)}${gap}`;
}

export function showJobs(jobs, chosen) {
  find("#no-jobs").hidden = jobs.length > 0;
  mirror(find("#jobs"), jobs, row, ({ firstChild: link }, job) => {
    const [name, status, details] = link.children;
    link.href = `#job=${job.job}`;
    link.ariaCurrent = job === chosen ? "true" : null;
    write(name, job.name);
    format.showStatus(status, job);
    write(details, summary(job.answer));
  });
}
