// One address may lead to several peers, and each is behind by another amount. So the page keeps each job's latest answer.

import { isSearching } from "./format.js";

const STAGES = { optimal: 2, optimal_rounded: 2, infeasible: 2, forgotten: 3 };

/** By the job's id: the answer, the peer that gave it, and how often the fleet had been recovered. */
const latest = new Map();

const stage = (answer) => (isSearching(answer) ? 0 : (STAGES[answer.status] ?? 1));
const progress = (answer) => [stage(answer), -(answer.cost ?? Infinity), Number(answer.lower_bound)];

function isBehind(answer, known) {
  const [own, other] = [answer, known].map(progress);
  const first = own.findIndex((figure, at) => figure !== other[at]);
  return first >= 0 && own[first] < other[first];
}

/** Only a recovery, or the peer that gave an answer, can take that back. */
export function withLatestAnswers(overview) {
  const { peer, keepers } = overview.fleet;
  const recoveries = keepers?.recoveries ?? 0;
  const withLatest = (job) => {
    const known = latest.get(job.job);
    const isOlder = known && (!job.answer || (peer !== known.peer && isBehind(job.answer, known.answer)));
    if (isOlder && recoveries <= known.recoveries) return { ...job, answer: known.answer };
    if (job.answer) latest.set(job.job, { answer: job.answer, peer, recoveries });
    return job;
  };
  return { ...overview, jobs: overview.jobs.map(withLatest) };
}
