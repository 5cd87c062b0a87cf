// What an import asks about a planner's files, as tick boxes. The next import sends what is ticked.

import { element, find } from "./dom.js";

const LEGENDS = {
  cable: "tick each value that means built",
  roads: "tick each value of roads that may be dug",
  sites: "tick each value of sites that are to be served",
  tariffs: "mend these rows, or tick each that is meant as written",
};

const form = find("#upload form");
const asked = element("div", { id: "questions" });
find("#upload-done").before(asked);

/** By its box, the request's field, and what it says there if it is ticked and if it is not. */
const meanings = new WeakMap();

function box(field, [yes, no], checked, ...words) {
  const input = element("input", { type: "checkbox", checked });
  meanings.set(input, { field, yes, no });
  return element("label", { className: "inline" }, input, " ", ...words);
}

/** An answer names its file, since a value may mean something else in another. */
function column(file, field, { heading, values, has_more: hasMore }) {
  const value = ({ value, count, km, is_left_out: isLeftOut }) => {
    const amount = element("small", {}, km == null ? ` ${count}` : ` ${(+km).toFixed(2)} km`);
    return box(field, [`${file}:${heading}=${value}`, `${file}:${heading}!=${value}`], !isLeftOut, value, amount);
  };
  const others = hasMore ? [box(field, [`${file}:${heading}=*`], true, "All other values")] : [];
  const title = element("strong", { className: "wide" }, heading);
  return element("div", { className: "columns" }, title, ...values.map(value), ...others);
}

/** Earlier questions stay, since their answers are still needed. */
export function ask(questions) {
  for (const { file, about, field, columns, rows } of questions) {
    const name = `${about} ${file}`;
    const legend = element("legend", {}, `${file}: ${LEGENDS[about]}`);
    const ofRows = rows.map(({ row, doubt }) => box(field, [`${row}`], false, doubt));
    const earlier = [...asked.children].find((own) => own.name === name);
    if (about === "tariffs") for (const input of earlier?.querySelectorAll("input:not(:checked)") ?? []) input.parentNode.remove();
    const set = earlier ?? asked.appendChild(element("fieldset", { name }, legend));
    set.append(...columns.map((own) => column(file, field, own)), ...ofRows);
  }
  asked.lastChild?.scrollIntoView({ block: "nearest" });
}

/** A set's name is its topic, and then `FILE` or `FILE:LAYER`. */
function isAbout(set, files) {
  const name = set.name.slice(set.name.indexOf(" ") + 1);
  return files.some((file) => name === file || name.startsWith(`${file}:`));
}

/** The lists under `built`, `dig`, `serve` and `as_written`, for the files of these names. */
export function answers(files) {
  const all = {};
  const sets = [...asked.children].filter((set) => isAbout(set, files));
  for (const input of sets.flatMap((set) => [...set.querySelectorAll("input")])) {
    const { field, yes, no } = meanings.get(input);
    const said = input.checked ? yes : no;
    all[field] ??= [];
    if (said) all[field].push(said);
  }
  return all;
}

form.addEventListener("reset", () => asked.replaceChildren());
// A file that is chosen again may have been mended.
form.addEventListener("change", ({ target }) => {
  const chosen = [...(target.files ?? [])].map((file) => file.name);
  const isStale = (set) => isAbout(set, chosen) || (target.name.endsWith("_layer") && set.name.includes(":"));
  for (const set of [...asked.children]) if (isStale(set)) set.remove();
});
