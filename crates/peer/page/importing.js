// A planner's files and options, sent to the peer to be made an instance.

import * as api from "./api.js";
import { element, find } from "./dom.js";
import { answers, ask } from "./questions.js";
import { forPage } from "./wording.js";

const ROAD_FILES = ["roads", "sites", "exchanges", "tariffs", "barriers"];
/** These take several files. */
const IN_PARTS = ["roads", "sites", "exchanges"];
const COLUMNS = "id name premises revenue lat lon x y serve required protect source from to cost price status class shape".split(" ");
const ROAD_NUMBERS = ["reach", "drops", "longest_drop", "snap"];
const COMPANIONS = ["dbf", "shx", "prj", "cpg"];
/** Parts of a Shapefile that hold nothing new. */
const INDEXES = "sbn sbx qix qmd qml qpj xml ain aih atx cst fix idx ixs mxs".split(" ");

export const stem = (file) => file.name.replace(/(\.osm)?\.[^.]*$/, "");
const extension = (file) => file.name.split(".").at(-1).toLowerCase();

/** Whole triples, and far shorter than a string may be. */
const BYTES_AT_ONCE = 3 << 23;

/** As a blob. */
async function inBase64(file) {
  const parts = [];
  const read = (part) =>
    new Promise((resolve, reject) => {
      const reader = new FileReader();
      reader.onload = () => resolve(new Blob([reader.result.split("base64,")[1] ?? ""]));
      reader.onerror = () => reject(new Error(`${file.name} cannot be read. Choose it again.`));
      reader.readAsDataURL(part);
    });
  for (let at = 0; at === 0 || at < file.size; at += BYTES_AT_ONCE) parts.push(await read(file.slice(at, at + BYTES_AT_ONCE)));
  return new Blob(parts);
}

/** As the parts of its JSON. A blob is a string that needs no escapes. */
function inParts(value) {
  const between = (all) => all.flatMap((own, at) => (at > 0 ? [",", ...own] : own));
  if (value instanceof Blob) return ['"', value, '"'];
  if (Array.isArray(value)) return ["[", ...between(value.map(inParts)), "]"];
  if (!value || typeof value !== "object") return [JSON.stringify(value ?? null)];
  const entries = Object.entries(value).filter(([, own]) => own !== undefined);
  return ["{", ...between(entries.map(([name, own]) => [`${JSON.stringify(name)}:`, ...inParts(own)])), "}"];
}

/** Each file is a layer, but for those that go with a Shapefile. */
async function datasets([...files], layer) {
  const isPartOf = (main, file) =>
    extension(main) === "shp" &&
    [stem(main), main.name].some((name) => name.toLowerCase() === stem(file).toLowerCase()) &&
    [...COMPANIONS, ...INDEXES].includes(extension(file));
  const dataset = async (main) => {
    const sent = { name: main.name, base64: await inBase64(main), layer: layer || undefined };
    for (const file of files.filter((file) => isPartOf(main, file) && COMPANIONS.includes(extension(file)))) {
      sent[extension(file)] = await inBase64(file);
    }
    return sent;
  };
  return Promise.all(files.filter((file) => !files.some((main) => isPartOf(main, file))).map(dataset));
}

async function layer(fields, name) {
  const all = await datasets(fields[name].files, fields[`${name}_layer`]?.value);
  if (IN_PARTS.includes(name)) return all;
  const [only, other] = all;
  if (other) throw new Error(`For ${name}, choose one file, or the parts of one Shapefile.`);
  return only;
}

const existingRows = () => [...document.querySelectorAll(".existing-layer")];
const inputs = (row) => [...row.querySelectorAll("input")];

find("#add-existing").onclick = () => {
  const row = existingRows()[0].cloneNode(true);
  for (const input of inputs(row)) Object.assign(input, { name: "", value: "" });
  existingRows().at(-1).after(row);
};
find("#upload form").onreset = () => {
  for (const row of existingRows().slice(1)) row.remove();
};

// A browser says nothing of a field that it cannot show.
find("#upload form").addEventListener("invalid", ({ target }) => target.closest("details")?.setAttribute("open", ""), true);

const heading = (column) => element("label", {}, column, element("input", { name: `column_${column}`, type: "text" }));
find("#headings").append(...COLUMNS.map(heading));

/** Any other fault stands in the message before the questions' own words. */
function putQuestions(error) {
  if (!error.questions) throw error;
  ask(error.questions);
  const lines = error.message.split("\n");
  const first = lines.findIndex((line) => /: (it is not known which|these rows may not)/.test(line));
  throw new Error([...lines.slice(0, Math.max(first, 0)), "Answer the questions above, and press Solve again."].join("\n"));
}

async function imported(fields, name, layers, options, signal) {
  const shared = ["crs", "attribution", "decimal_mark", "too_far"].map((key) => [key, fields[key].value || undefined]);
  const request = { name, ...Object.fromEntries(shared), ...options };
  if (fields.max_route.value) request.max_route = +fields.max_route.value;
  if (fields.protect.checked) request.protect = "all";
  for (const each of [...layers, "avoid"]) request[each] = await layer(fields, each);
  const existing = existingRows().map(inputs).map(([{ files }, { value }]) => datasets(files, value));
  request.existing = (await Promise.all(existing)).flat();
  // A question goes by its file's name.
  const names = request.existing.map((file) => file.name);
  for (const [at, name] of names.entries()) if (names.indexOf(name) < at) request.existing[at].name = `(${at + 1}) ${name}`;
  request.columns = Object.fromEntries(COLUMNS.map((column) => [column, fields[`column_${column}`].value.trim() || undefined]));
  const sent = [...layers.flatMap((each) => request[each]), ...request.existing].filter(Boolean);
  Object.assign(request, answers(sent.map((file) => file.name)));
  const typed = fields.built.value.split(";").map((status) => status.trim());
  request.built = [...typed.filter(Boolean), ...(request.built ?? [])];
  const body = new Blob(inParts(request));
  const reply = api.withFile("import", { method: "POST", body, seconds: 600, signal });
  const { file, remarks, warnings, obstacle } = await reply.catch(putQuestions);
  if (obstacle) throw new Error(forPage(obstacle));
  return Object.assign(new File([file], `${name}.stp`), { remarks: [...warnings, ...remarks].map(forPage) });
}

/** By the file that they need, the fields that would be dropped without it. */
const NEEDS = [
  [["roads"], "a plan along roads", [...ROAD_NUMBERS, "transit", "keep", "roads_layer", "sites_layer"]],
  [["towns"], "proposed routes between towns", ["price_per_km", "junctions"]],
  [["avoid"], "areas to avoid", ["avoid_layer"]],
  ...["tariffs", "barriers", "towns", "routes"].map((file) => [[file], `a file of ${file}`, [`${file}_layer`]]),
  [["roads", "towns"], "roads or towns", ["max_route", "too_far", "protect", "crs", "attribution", "decimal_mark", "built"]],
];

function refuseIdleFields(fields) {
  const isSet = (name) => (fields[name].type === "checkbox" ? fields[name].checked : fields[name].value);
  for (const [files, words, names] of NEEDS) {
    const idle = files.every((file) => fields[file].files.length === 0) && names.find(isSet);
    if (idle) throw new Error(forPage(`--${idle.replaceAll("_", "-")} is only for ${words}.`));
  }
}

/** None, one or two instance files. */
export async function importAll(fields, signal) {
  const [chosen, instances] = [(name) => fields[name].files[0], []];
  if (ROAD_FILES.some(chosen)) {
    if (!chosen("roads") || !chosen("sites")) throw new Error("A plan along roads needs roads and sites.");
    const numbers = ROAD_NUMBERS.filter((name) => fields[name].value).map((name) => [name, +fields[name].value]);
    const keep = fields.keep.value.split(";").map((column) => column.trim());
    const options = { ...Object.fromEntries(numbers), transit: fields.transit.checked, keep: keep.filter(Boolean) };
    instances.push(await imported(fields, stem(chosen("sites")), ROAD_FILES, options, signal));
  }
  if (chosen("routes") && !chosen("towns")) throw new Error("Routes need their towns.");
  if (chosen("towns")) {
    const price = fields.price_per_km.value;
    const options = { junctions: fields.junctions.checked, price_per_km: price ? +price : undefined };
    instances.push(await imported(fields, stem(chosen("towns")), ["towns", "routes"], options, signal));
  }
  refuseIdleFields(fields);
  const hasExisting = existingRows().some((row) => inputs(row)[0].files.length > 0);
  if ((hasExisting || chosen("avoid")) && instances.length === 0) throw new Error("Choose roads and sites, or towns.");
  return instances;
}
