// The form for new jobs.

import * as api from "./api.js";
import { find, write } from "./dom.js";
import { importAll, stem } from "./importing.js";

const dialog = find("#upload");
const form = dialog.querySelector("form");
const fields = form.elements;

/** By file and parameters. Trying again after a failure reuses the ticket, and so never makes a second job. */
const formTickets = new Map();

/** By its id, what the import of each job said, if it was made on this page. */
export const remarks = new Map();

/** Ends what the form has under way. */
let sending = new AbortController();

/** Whether the form has had several files, which one name must not stand for. */
let isBatch = false;

function parameters(file) {
  const typed = fields.job_name.value.trim();
  const query = new URLSearchParams({ name: typed && isBatch ? `${typed}: ${stem(file)}` : typed || stem(file) });
  if (fields.minutes.value) query.set("time_limit", fields.minutes.value * 60);
  if (fields.percent.value) query.set("gap", fields.percent.value / 100);
  if (fields.priority.value) query.set("priority", fields.priority.value);
  if (fields.certify.checked) query.set("assurance", "certify");
  if (fields.round.checked) query.set("round", "auto");
  return query;
}

/** Returns the job's id. */
export async function submit(file, query, signal, tickets = new Map()) {
  const key = `${query} ${file.name} ${file.size}`;
  // A browser sends no file that has changed since it was chosen, and that would look like the peer's silence.
  await file.slice(0, 1).arrayBuffer().catch(() => {
    throw new Error(`${file.name} has changed, or cannot be read. Choose it again.`);
  });
  try {
    if (!tickets.has(key)) tickets.set(key, (await api.json("tickets", { method: "POST", signal })).ticket);
    query.set("ticket", tickets.get(key));
    return (await api.json(`jobs?${query}`, { method: "POST", body: file, seconds: 3600, signal })).job;
  } catch (error) {
    throw new Error(`${file.name}: ${error.message}`);
  }
}

/** Takes a file that has become a job off the form, so that what is left can be sent again. */
function withdraw(file) {
  const rest = new DataTransfer();
  for (const other of fields.instances.files) if (other !== file) rest.items.add(other);
  fields.instances.files = rest.files;
}

/** One bad file keeps no other from becoming a job. Returns what went wrong, and stops once `signal` says so. */
async function sendAll(onJob, signal) {
  const faults = [];
  const note = (error) => void faults.push(error.message);
  write(find("#upload-progress"), "Importing…");
  const files = [...fields.instances.files, ...((await importAll(fields, signal).catch(note)) ?? [])];
  isBatch ||= files.length > 1;
  for (const file of files) {
    if (signal.aborted) break;
    write(find("#upload-progress"), `Sending ${file.name}…`);
    const job = await submit(file, parameters(file), signal, formTickets).catch(note);
    if (!job || signal.aborted) continue;
    remarks.set(job, file.remarks);
    withdraw(file);
    find("#upload-done").append(`${file.name} is now a job.\n`);
    onJob(job);
  }
  return files.length + faults.length > 0 ? faults : ["Choose roads and sites, towns, or instance files."];
}

function showFaults(faults) {
  write(find("#upload-error"), faults.join("\n"));
  write(find("#upload-progress"), "");
  fields.start.disabled = false;
}

/** `onJob` is told the id of each job, once it is acknowledged. */
export function offerUploads(onJob) {
  find("#new-job").onclick = () => {
    formTickets.clear();
    isBatch = false;
    form.reset();
    write(find("#upload-done"), "");
    showFaults([]);
    dialog.showModal();
  };
  fields.close.onclick = () => {
    sending.abort();
    dialog.close();
  };
  // Escape is a cancel. So is a file picker that ends with the choice that it had, and that one bubbles.
  dialog.oncancel = ({ target }) => {
    if (target === dialog) sending.abort();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    sending = new AbortController();
    const { signal } = sending;
    showFaults([]);
    fields.start.disabled = true;
    const faults = await sendAll(onJob, signal);
    if (signal.aborted) return;
    showFaults(faults);
    if (faults.length === 0) dialog.close();
    else fields.start.scrollIntoView({ block: "nearest" });
  };
}
