// The form for new jobs.

import * as api from "./api.js";
import { find, write } from "./dom.js";

const dialog = find("#upload");
const form = dialog.querySelector("form");
const fields = form.elements;

/** By file and parameters. Trying again after a failure reuses the ticket, and so never makes a second job. */
const tickets = new Map();

const stem = (file) => file.name.replace(/\.[^.]*$/, "");

async function asText(file) {
  try {
    return {
      name: file.name,
      text: new TextDecoder("utf-8", { fatal: true }).decode(await file.arrayBuffer()),
    };
  } catch {
    throw new Error(
      `${file.name} cannot be read as UTF-8. Save the sheet as "CSV UTF-8", and choose it again.`,
    );
  }
}

async function imported(towns, routes) {
  const name = stem(towns);
  const sources = { towns: await asText(towns), routes: routes && (await asText(routes)) };
  const body = JSON.stringify({ name, ...sources, junctions: fields.junctions.checked });
  const { file, obstacle } = await api.json("import", { method: "POST", body });
  if (obstacle) throw new Error(obstacle);
  return new File([file], `${name}.stp`);
}

async function chosenInstances() {
  const [towns, routes] = [fields.towns.files[0], fields.routes.files[0]];
  if (routes && !towns) throw new Error("Routes need their towns.");
  const instances = [...fields.instances.files, ...(towns ? [await imported(towns, routes)] : [])];
  if (instances.length === 0) throw new Error("Choose a file of towns, or instance files.");
  return instances;
}

async function submit(file) {
  const query = new URLSearchParams({ name: stem(file) });
  if (fields.minutes.value) query.set("time_limit", fields.minutes.value * 60);
  if (fields.percent.value) query.set("gap", fields.percent.value / 100);
  if (fields.certify.checked) query.set("assurance", "certify");
  const key = `${query} ${file.size}`;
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
        onJob(await submit(file));
      }
      tickets.clear();
      form.reset();
      dialog.close();
    } catch (error) {
      write(find("#upload-error"), error.message);
    }
    write(find("#upload-progress"), "");
    fields.start.disabled = false;
  };
}
