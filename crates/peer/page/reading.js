// Which plan of the chosen job is read: its own or one for a target, and in what detail. The map, the bill and the downloads all follow it.

import { find, write } from "./dom.js";

const MOST_SHEET_BYTES = 8000;

const form = find("#detail form");
const colouring = find("#colouring");

/** Its `words`, and the `query` that gets it from the curve. */
export let target = null;
let detail = {};
/** The last that the peer took. */
let accepted = {};
/** Where that is kept for the chosen job. */
let memory = null;
let changed = () => {};

export function onReadingChange(listener) {
  changed = listener;
}

export function planPath(job, format) {
  const query = new URLSearchParams({ format, ...detail, ...target?.query });
  return target ? `jobs/${job}/curve?${query}` : `watch/${job}/plan?${query}`;
}

/** What the form says of a premise's worth. A curve's margins follow it. */
export const businessCase = () =>
  Object.fromEntries(Object.entries(accepted).filter(([name]) => ["take_up", "yearly_revenue", "years", "discount"].includes(name)));

function setTarget(chosen) {
  target = chosen;
  find("#target").hidden = !target;
  write(find("#target b"), target?.words ?? "");
}

export function showTarget(chosen) {
  setTarget(chosen);
  changed();
}

/** What was applied to a job before, in this tab, is applied again. A file has to be chosen anew. */
export function resetReading(job) {
  memory = job && `detail ${job}`;
  detail = JSON.parse(sessionStorage.getItem(memory)) ?? {};
  form.reset();
  for (const [name, value] of Object.entries(detail)) {
    const field = form.elements[name];
    if (field.type === "checkbox") field.checked = true;
    else field.value = value;
  }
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
  if (memory) sessionStorage.setItem(memory, JSON.stringify({ ...accepted, equipment: undefined }));
}

/** Says whether the error was the form's, in which case the plan stays as it was. */
export function rejectDetail({ kind, message }) {
  if (kind !== "bad_input" || detail === accepted) return false;
  write(find("#detail-error"), message);
  detail = accepted;
  return true;
}

/** It travels in the query, as text. A spreadsheet may have saved it in UTF-16, or in the code page of Windows. */
async function readSheet(file) {
  const unreadable = () => Promise.reject(new Error(`${file.name} has changed, or cannot be read. Choose it again.`));
  const bytes = new Uint8Array(await file.arrayBuffer().catch(unreadable));
  if (bytes.length > MOST_SHEET_BYTES || (bytes[0] === 0x50 && bytes[1] === 0x4b)) {
    throw new Error(`Save ${file.name} as a .csv of up to ${MOST_SHEET_BYTES} bytes.`);
  }
  try {
    return new TextDecoder({ 255: "utf-16le", 254: "utf-16be" }[bytes[0]], { fatal: true }).decode(bytes);
  } catch {
    return new TextDecoder("windows-1252").decode(bytes);
  }
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const fields = new FormData(form);
  const [sheet] = form.elements.equipment.files;
  try {
    fields.set("equipment", sheet ? await readSheet(sheet) : "");
    if (sheet && !fields.get("equipment").trim()) throw new Error(`${sheet.name} is empty.`);
  } catch ({ message }) {
    return write(find("#detail-error"), message);
  }
  detail = Object.fromEntries([...fields].filter(([, value]) => value.trim()));
  write(find("#detail-error"), "");
  if (detail.optical_reach) find("#outliers").open = true;
  changed(Object.keys(detail).length > 0);
};
find("#target button").onclick = () => showTarget(null);
