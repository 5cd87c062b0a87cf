// The sites that a planner looks at first, as the plan's report lists them.

import { ask } from "./background.js";
import { element, find } from "./dom.js";
import { costPerPremise } from "./features.js";
import { number, roughly } from "./format.js";
import { visitSite } from "./map/view.js";

const route = (facts) => `${number(Math.round(facts.route_metres))} m`;
const KINDS = {
  beyond_optical_reach: ["Beyond the optical reach", "Route", route],
  dearest_premise: ["Dearest premises", "Each", (facts) => roughly(costPerPremise(facts))],
  longest_run: ["Longest runs", "Route", route],
};

const lists = find("#outliers div");
let turn = 0;

export function clearOutliers() {
  turn++;
  lists.replaceChildren(element("small", {}, "Loading…"));
}

function table({ kind, sites, count }) {
  const [title, heading, measure] = KINDS[kind];
  const line = (tag, ...cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const row = (site) => {
    const { name, town, site: id = town } = site.facts;
    return line("td", element("button", { className: "link", onclick: () => visitSite(site) }, name || id), measure(site.facts));
  };
  const rest = count > sites.length ? [line("td", `and ${number(count - sites.length)} more, in the findings`, "")] : [];
  return element("table", { className: kind }, line("th", title, heading), ...sites.map(row), ...rest);
}

export async function showOutliers() {
  const own = ++turn;
  const tables = await ask("outliers").then(
    (all) => all.filter(({ count }) => count > 0).map(table),
    (error) => [element("small", {}, `That failed: ${error.message}.`)],
  );
  if (own === turn) lists.replaceChildren(...(tables.length > 0 ? tables : [element("small", {}, "There are none.")]));
}
