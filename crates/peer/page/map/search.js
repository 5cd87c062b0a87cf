// Finds a site by its id or name.

import { ask } from "../background.js";
import { element, find } from "../dom.js";
import { number } from "../format.js";
import { visitSite } from "./view.js";

const [form, field, list] = [find("#search"), find("#search input"), find("#matches")];
let [turn, asking] = [0, null];

export function closeSearch() {
  turn++;
  list.replaceChildren();
}

function choose(site) {
  closeSearch();
  visitSite(site);
}

function match(site) {
  const id = site.facts.site ?? site.facts.town ?? site.facts.cabinet;
  const name = site.facts.name || id;
  return element("button", { type: "button", onclick: () => choose(site) }, name, element("small", {}, id === name ? "" : id));
}

async function search() {
  const own = ++turn;
  // A country's takes a moment, and only the last that was typed is wanted.
  await asking;
  if (own !== turn) return [];
  asking = ask("search", field.value).catch((error) => ({ sites: [], count: 0, failure: `The search failed: ${error.message}.` }));
  const { sites, count, failure } = await asking;
  if (own !== turn) return [];
  const rest = count > sites.length ? `and ${number(count - sites.length)} more` : count === 0 && (failure ?? "No site has that id or name");
  list.replaceChildren(...sites.map(match), ...(rest && field.value.trim() ? [element("small", {}, rest)] : []));
  return sites;
}

field.oninput = search;
form.onsubmit = async (event) => {
  event.preventDefault();
  const [best] = await search();
  if (best) choose(best);
};
form.onkeydown = (event) => {
  if (event.key === "Escape") closeSearch();
  const [step, stops] = [{ ArrowDown: 1, ArrowUp: -1 }[event.key], [...form.elements]];
  if (!step) return;
  event.preventDefault();
  stops[stops.indexOf(event.target) + step]?.focus();
};
find("#map").addEventListener("pointerdown", closeSearch);
