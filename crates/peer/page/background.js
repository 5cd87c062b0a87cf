// Calls to the worker, which holds the plans. A region's is too large for this thread even to receive.

import { token } from "./api.js";
import { forPage } from "./wording.js";

const worker = new Worker("worker/main.js", { type: "module" });
const waiting = new Map();
let calls = 0;

const broken = new Promise((resolve) => {
  worker.onerror = () => resolve({ error: { message: "a part of this page did not load. Reload it" } });
});
worker.onmessage = ({ data }) => waiting.get(data.call)(data);

/** `name` is one of those in worker/main.js. */
export async function ask(name, ...values) {
  const call = ++calls;
  const reply = new Promise((resolve) => waiting.set(call, resolve));
  worker.postMessage({ call, name, values });
  broken.then((failure) => waiting.get(call)?.(failure));
  const { value, error } = await reply;
  waiting.delete(call);
  if (error) throw Object.assign(new Error(forPage(error.message)), { kind: error.kind });
  return value;
}

/** Has it fetch a layer, which is not shown yet. Returns all but its features. */
export const loadLayer = (name, path) => ask("load", name, path, token());
