// The solves that trace a job's curve. Each is a job of its own, at one price for each premise. This tab keeps their ids.

import * as api from "./api.js";
import { hasEnded } from "./format.js";
import { businessCase } from "./reading.js";
import { submitVariant } from "./whatif.js";

const key = (job) => `gridwise-trials-${job}`;
export const trialsOf = (job) => JSON.parse(sessionStorage.getItem(key(job))) ?? [];
const keep = (job, trials) => sessionStorage.setItem(key(job), JSON.stringify(trials));
const drop = (job, trial) => keep(job, trialsOf(job).filter((other) => other !== trial));

/** Null if it has been deleted. A peer that is away for a while costs only time. */
async function awaitEnd(trial, signal) {
  for (;;) {
    signal.throwIfAborted();
    try {
      const answer = await api.json(`jobs/${trial}?wait=15&edges=false`, { signal });
      if (hasEnded(answer)) return answer;
    } catch (error) {
      if (error.kind === "not_found") return null;
      if (!["silent", "unavailable"].includes(error.kind)) throw error;
      await new Promise((resume) => setTimeout(resume, 1000));
    }
  }
}

/** Solves round after round, until the peer asks for no more. Returns the curve, and the query that gave it. */
export async function trace(job, aim, signal, report) {
  for (let round = 0; ; round++) {
    for (const [done, trial] of trialsOf(job).entries()) {
      report(`Solving: ${done} of ${trialsOf(job).length} have ended…`);
      const answer = await awaitEnd(trial, signal);
      if (answer && !["forgotten", "cancelled", "failed"].includes(answer.status)) continue;
      drop(job, trial);
      // One of an earlier curve is made again. One that somebody has just stopped is not.
      if (round > 0) throw new Error(answer?.failure ?? "one of its solves was cancelled or deleted");
    }
    report("Working out the curve…");
    const query = { ...aim, jobs: trialsOf(job).join() };
    const asked = new URLSearchParams({ ...query, ...businessCase() });
    const curve = await api.json(`jobs/${job}/curve?${asked}`, { seconds: 3600, signal });
    if (curve.next.length === 0) return { curve, query };
    for (const [sent, price] of curve.next.entries()) {
      report(`Submitting solve ${sent + 1} of ${curve.next.length}…`);
      const trial = await submitVariant(job, { per_premise: price }, signal);
      keep(job, [...trialsOf(job), trial]);
    }
  }
}

/** Whether one has been deleted, so that the curve must be traced again. */
export async function lacksTrials(job) {
  const listed = await api.json("jobs").catch(() => null);
  return !!listed && trialsOf(job).some((trial) => !listed.jobs.some((each) => each.job === trial));
}

/** Those that have ended stay as they are. */
export async function cancelTrials(job) {
  for (const trial of trialsOf(job)) {
    await api.request(`jobs/${trial}/cancel?edges=false`, { method: "POST" }).catch((error) => {
      if (!["refused", "not_found"].includes(error.kind)) throw error;
    });
  }
}
