// Which plan of the chosen job is read: its own or one for a target, and in what detail. The map, the bill and the downloads all follow it.

import { find, write } from "./dom.js";

const form = find("#detail form");
const colouring = find("#colouring");

/** Its `words`, and the `query` that gets it from the curve. */
export let target = null;
let detail = {};
/** The last that the peer took. */
let accepted = {};
let changed = () => {};

export function onReadingChange(listener) {
  changed = listener;
}

export function planPath(job, format) {
  const query = new URLSearchParams({ format, ...detail, ...target?.query });
  return target ? `jobs/${job}/curve?${query}` : `watch/${job}/plan?${query}`;
}

function setTarget(chosen) {
  target = chosen;
  find("#target").hidden = !target;
  write(find("#target b"), target?.words ?? "");
}

export function showTarget(chosen) {
  setTarget(chosen);
  changed();
}

export function resetReading() {
  detail = {};
  form.reset();
  write(find("#detail-error"), "");
  setTarget(null);
  acceptDetail();
}

/** A plan has come. Phases that are new colour it. */
export function acceptDetail() {
  colouring.querySelector("[value=phase]").disabled = !detail.phases;
  if (detail.phases && detail.phases !== accepted.phases) colouring.value = "phase";
  if (!detail.phases && colouring.value === "phase") colouring.value = "status";
  accepted = detail;
}

/** Says whether the error was the form's, in which case the plan stays as it was. */
export function rejectDetail({ kind, message }) {
  if (kind !== "bad_input" || detail === accepted) return false;
  write(find("#detail-error"), message);
  detail = accepted;
  return true;
}

form.onsubmit = (event) => {
  event.preventDefault();
  detail = Object.fromEntries([...new FormData(form)].filter(([, value]) => value.trim()));
  write(find("#detail-error"), "");
  if (detail.optical_reach) find("#outliers").open = true;
  changed();
};
find("#target button").onclick = () => showTarget(null);
