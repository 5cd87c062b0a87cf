// The page's worker. All that takes longer for a larger plan is done here.

import { send } from "../transport.js";
import { readFeatures, readRoads } from "./layer.js";
import { paint } from "./paint.js";
import * as queries from "./queries.js";
import { Scene } from "./scene.js";

const scene = new Scene();
/** By name, the layers that have come, until the page says that it still wants them. */
const loaded = {};

const fetchBytes = async (path, token) => new Uint8Array(await send(token, path, { seconds: 600 }, "arraybuffer"));

const CALLS = {
  async load(name, path, token) {
    const project = name === "plan" ? null : scene.layers.plan?.project;
    loaded[name] = await (name === "roads" ? readRoads : readFeatures)(await fetchBytes(path, token), project);
    return loaded[name].head;
  },
  show(name) {
    scene.layers[name] = loaded[name];
    delete loaded[name];
  },
  hide(names) {
    for (const name of names) delete scene.layers[name];
    scene.parts = scene.parts.filter(({ layer }) => Object.values(scene.layers).includes(layer));
  },
  arrange: (options) => scene.arrange(options),
  paint: (tile, style) => paint(scene, tile, style),
  pick: (at, radius) => queries.pick(scene, at, radius),
  search: (text) => queries.search(scene, text),
  names: (box) => queries.names(scene, box),
  outliers: () => queries.outliers(scene),
  /** A reply that holds an instance, with that as a blob. */
  async unwrap(blob) {
    const reply = JSON.parse(await blob.text());
    return { ...reply, file: new Blob([reply.file]) };
  },
};

self.onmessage = async ({ data: { call, name, values } }) => {
  try {
    const value = await CALLS[name](...values);
    self.postMessage({ call, value }, value instanceof ImageBitmap ? [value] : []);
  } catch ({ message, kind }) {
    self.postMessage({ call, error: { message, kind } });
  }
};
