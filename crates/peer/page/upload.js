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

async function chosenInstances() {
  write(find("#upload-progress"), "Importing…");
  const instances = [...fields.instances.files, ...(await importAll(fields))];
  if (instances.length === 0) throw new Error("Choose roads and sites, towns, or instance files.");
  return instances;
}

function parameters(file) {
  const query = new URLSearchParams({ name: fields.job_name.value.trim() || stem(file) });
  if (fields.minutes.value) query.set("time_limit", fields.minutes.value * 60);
  if (fields.percent.value) query.set("gap", fields.percent.value / 100);
  if (fields.priority.value) query.set("priority", fields.priority.value);
  if (fields.certify.checked) query.set("assurance", "certify");
  return query;
}

/** Returns the job's id. */
export async function submit(file, query, tickets = new Map()) {
  const key = `${query} ${file.name} ${file.size}`;
  try {
    if (!tickets.has(key)) tickets.set(key, (await api.json("tickets", { method: "POST" })).ticket);
    query.set("ticket", tickets.get(key));
    return (await api.json(`jobs?${query}`, { method: "POST", body: file, seconds: 3600 })).job;
  } catch (error) {
    throw new Error(`${file.name}: ${error.message}`);
  }
}

/** `onJob` is told the id of each job, once it is acknowledged. */
export function offerUploads(onJob) {
  find("#new-job").onclick = () => dialog.showModal();
  fields.close.onclick = () => dialog.close();
  form.onsubmit = async (event) => {
    event.preventDefault();
    fields.start.disabled = true;
    write(find("#upload-error"), "");
    try {
      for (const file of await chosenInstances()) {
        write(find("#upload-progress"), `Sending ${file.name}…`);
        const job = await submit(file, parameters(file), formTickets);
        remarks.set(job, file.remarks);
        onJob(job);
      }
      formTickets.clear();
      form.reset();
      dialog.close();
    } catch (error) {
      write(find("#upload-error"), error.message.replaceAll("with --decimal-mark", "under Decimal mark"));
    }
    write(find("#upload-progress"), "");
    fields.start.disabled = false;
  };
}
