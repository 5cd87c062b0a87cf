// Which jobs are variants of which. A name only says where to look: the hashes of their instances decide.

import * as api from "./api.js";

/** By job. They never change. */
const known = new Map();

/** The hash of its instance, and then of those that it was made of. */
async function hashesOf({ job }) {
  if (!known.has(job)) {
    const { lineage } = await api.json(`watch/${job}/plan?format=figures`, { seconds: 600 });
    known.set(job, [lineage.instance, ...lineage.variant_of]);
  }
  return known.get(job);
}

/** The name of the instance that it says it is a variant of. */
export const origin = (job) => job.answer?.notes?.join("\n").match(/^Variant of `([^`]*)`/m)?.[1];

/** Those with a tree that go by the same name, or by that of their original. */
export function relatives(job, jobs) {
  const name = (each) => origin(each) ?? each.name.replaceAll("`", "'");
  return jobs.filter((each) => each.answer?.cost != null && name(each) === name(job));
}

const isProved = (job) => job.answer.status === "optimal";

/** For answers to one instance, the best first. A job that was stopped may have been resumed. */
const better = (one, other) => isProved(other) - isProved(one) || Number(one.answer.cost) - Number(other.answer.cost);

/** The id of the job with the best answer to the instance that this plan's was made of. Of equals, that is `likeliest`. */
export async function findParent(job, plan, jobs, likeliest) {
  const ancestors = plan.variant_of.split(" ");
  const isUnlikely = (each) => !origin(each) !== (ancestors.length === 1);
  const order = (one, other) =>
    isUnlikely(one) - isUnlikely(other) || better(one, other) || (other.job === likeliest) - (one.job === likeliest);
  for (const each of relatives(job, jobs).toSorted(order)) {
    if ((await hashesOf(each))[0] === ancestors[0]) return each.job;
  }
  return null;
}

/** The same jobs, with the best answer to the first one's instance in front. */
export async function withBestFirst(jobs) {
  for (const each of relatives(jobs[0], jobs).toSorted(better)) {
    if (each === jobs[0]) break;
    if ((await hashesOf(each))[0] === (await hashesOf(jobs[0]))[0]) return [each, ...jobs.filter((job) => job !== each)];
  }
  return jobs;
}

/** Those that have the same original as this job. */
export async function family(job, jobs) {
  const [first, members] = [(await hashesOf(job)).at(-1), []];
  for (const each of relatives(job, jobs)) if ((await hashesOf(each)).at(-1) === first) members.push(each);
  return members;
}
