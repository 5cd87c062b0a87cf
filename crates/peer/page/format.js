// Numbers and statuses in words.

import { write } from "./dom.js";

/** Each status's label, tone and meaning. */
const STATUSES = {
  queued: ["Queued", "active", "Stored, and waiting for its first tree."],
  running: ["Searching", "active", "No tree can cost less than the lower bound."],
  optimal: ["Optimal", "good", "Proved: no tree over these routes costs less."],
  optimal_rounded: [
    "Optimal if rounded",
    "wary",
    "Proved for the rounded costs. A cheaper tree may exist, but none below the lower bound.",
  ],
  infeasible: ["No plan", "bad", "Proved: these routes cannot join all that must be served, within any capacities."],
  time_limit: ["Unproved", "wary", "Stopped at its time limit or gap. A cheaper tree may exist."],
  cancelled: ["Cancelled", "plain", "Stopped by hand. A cheaper tree may exist."],
  failed: ["Failed", "bad", "The solver failed."],
  forgotten: ["Deleted", "plain", "Its files have been deleted."],
};

export function status({ answer, doubt }) {
  const [label, tone, meaning] =
    doubt && !hasEnded(answer)
      ? ["Unsure", "wary", `This peer cannot be sure of the job now: ${doubt}.`]
      : (STATUSES[answer?.status] ?? ["Asking", "plain", "Asking the fleet."]);
  return { label, tone, meaning };
}

export function showStatus(badge, job) {
  const { label, tone } = status(job);
  write(badge, label);
  badge.dataset.tone = tone;
}

export const isSearching = (answer) => ["queued", "running"].includes(answer?.status);
export const hasEnded = (answer) => !!answer && !isSearching(answer);

/** Groups the digits, and never rounds. */
export const number = (value) =>
  `${value ?? "–"}`.replace(/^\d+/, (whole) => BigInt(whole).toLocaleString("en"));

const decimals = (value) => `${value}`.split(".")[1]?.length ?? 0;

/** How to write amounts that stand together: all with as many decimals as the finest has, up to `most`, and never with one. */
export function money(amounts, most = Infinity) {
  const finest = amounts.reduce((finest, amount) => Math.max(finest, decimals(amount)), 0);
  const places = finest === 1 ? 2 : Math.min(finest, most);
  return (amount) => {
    const missing = amount == null ? 0 : Math.max(0, places - decimals(amount));
    return number(amount) + (missing && !decimals(amount) ? "." : "") + "0".repeat(missing);
  };
}

export const amount = (value) => money([value])(value);

/** A quotient, to hundredths, or to three digits if it is below 1. */
export const roughly = (value) => amount(value > 0 && value < 1 ? Number(value.toPrecision(3)) : value?.toFixed(2));

export const signed = (change, write) => (`${change}`.startsWith("-") ? `−${write(`${change}`.slice(1))}` : `+${write(change)}`);

/** When it was submitted, and by whom. A job of an old release may have neither. */
export function submission({ submitted, owner }) {
  const date = submitted && new Date(submitted).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });
  return [date, owner].filter(Boolean).join(", ");
}

export const countsForgone = (answer) => !!answer?.notes?.some((note) => note.startsWith("The cost includes the revenue"));

/** Of one of a curve's solves. */
export const pricingNote = (answer) => answer?.notes?.find((note) => note.includes("The cost includes a price"));

export const count = (amount, noun) => `${number(amount)} ${noun}${amount === 1 ? "" : "s"}`;

/** Rounded up, so that an open gap never reads as none. */
export const gap = (share) => (share == null ? "–" : `${Math.ceil(share * 1e5) / 1e3}%`);

const UNITS = [
  ["days", 86_400],
  ["h", 3600],
  ["min", 60],
  ["s", 1],
];

/** `round` gets the amount in the unit that was chosen. */
export function duration(seconds, round = (amount) => Number(amount.toFixed(amount < 10 ? 1 : 0))) {
  const [unit, size] = UNITS.find(([, size]) => seconds >= 2 * size) ?? UNITS.at(-1);
  return `${number(round(seconds / size))} ${unit}`;
}

const A_YEAR = 365 * 86_400;

export function timeLeft(range) {
  if (!range) return "Too early to tell the time left";
  const least = duration(range.least, Math.floor);
  if (range.most > A_YEAR) return `Probably more than ${least} left`;
  const most = duration(range.most, Math.ceil);
  return range.least < 1 ? `Probably under ${most} left` : `Probably ${least} to ${most} left`;
}
