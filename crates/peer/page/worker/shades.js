// Classes of cost per premise, of routes and of phases. Each way of colouring has the `look` of a mark, and the `words` of each look.

import { number } from "../format.js";

/** The share of sites below each class's end. The dear ones are few, and are what a planner looks for. */
const QUANTILES = [0.25, 0.5, 0.75, 0.9, 0.98];
const CLASSES = QUANTILES.length + 1;
const isCable = ({ look }) => look === "new" || look === "existing";

/** `figure` names a number that the marks of served sites have. */
function byFigure({ points }, figure, unit = "") {
  const costs = Float64Array.from(points.marks.flatMap((mark) => mark[figure] ?? [])).sort();
  const rounded = QUANTILES.map((share) => Number(costs[Math.floor(share * costs.length)]?.toPrecision(2)));
  const limits = [...new Set(rounded)].filter((limit) => limit > costs[0] && limit <= costs.at(-1));
  const name = (rank) => `cost-${Math.round((rank * (CLASSES - 1)) / (limits.length || 1))}`;
  const shown = (limit) => number(limit) + unit;
  const range = (from, to) =>
    from && to ? `${number(from)} to ${shown(to)}` : to ? `Under ${shown(to)}` : from ? `${shown(from)} or more` : "Served";
  const names = [0, ...limits].map((_, rank) => name(rank));
  return {
    words: Object.fromEntries(names.map((own, rank) => [own, range(limits[rank - 1], limits[rank])])),
    look(mark) {
      if (mark[figure] != null) return names[limits.findLastIndex((limit) => limit <= mark[figure]) + 1];
      // Its usual colour would pass for a dear site's.
      if (mark.look === "unserved") return "unpriced";
      return isCable(mark) ? "cable" : mark.look;
    },
  };
}

/** Where there are more phases than colours, neighbours share one. */
function byPhase({ points, lines }) {
  const last = [...points.marks, ...lines.marks].reduce((most, { phase }) => Math.max(most, phase ?? 0), 1);
  const [each, words] = [Math.ceil(last / CLASSES), {}];
  for (let from = 1; from <= last; from += each) {
    const to = Math.min(last, from + each - 1);
    words[`phase-${(from - 1) / each}`] = from === to ? `Phase ${from}` : `Phases ${from} to ${to}`;
  }
  const names = Object.keys(words);
  return { words, look: ({ phase, look }) => (phase && look !== "exchange" ? names[Math.floor((phase - 1) / each)] : look) };
}

export const COLOURINGS = {
  status: () => ({ words: {}, look: (mark) => mark.look }),
  cost: (plan) => byFigure(plan, "cost"),
  route: (plan) => byFigure(plan, "route", " m"),
  phase: byPhase,
};
