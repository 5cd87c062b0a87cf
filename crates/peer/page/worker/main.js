// The page's worker. All that takes longer for a larger plan is done here.

import { send } from "../transport.js";
import { readCountry } from "./country.js";
import { readFeatures, readRoads } from "./layer.js";
import { boxOfTile, paint } from "./paint.js";
import * as queries from "./queries.js";
import { Scene } from "./scene.js";

const scene = new Scene();
/** By name, the layers that have come, until the page says that it still wants them. */
const loaded = {};

const fetchBytes = async (path, token) => new Uint8Array(await send(token, path, { seconds: 600 }, "arraybuffer"));

const ofTile = (tile) => scene.near((country) => country.tile(tile[0], boxOfTile(tile)));
const some = (part, query) => scene.near((country) => country.some(part, query));

const CALLS = {
  async load(name, path, token) {
    const project = name === "plan" ? null : scene.layers.plan?.project;
    loaded[name] = await (name === "roads" ? readRoads : readFeatures)(await fetchBytes(path, token), project);
    return loaded[name].head;
  },
  async loadCountry(source, token) {
    loaded.plan = await readCountry((query) => fetchBytes(`${source}&${new URLSearchParams(query)}`, token));
    return Object.assign(loaded.plan.head, { source });
  },
  hasMissed: () => !!scene.layers.plan?.hasMissed,
  show(name) {
    scene.layers[name] = loaded[name];
    delete loaded[name];
  },
  hide(names) {
    for (const name of names) delete scene.layers[name];
    scene.parts = scene.parts.filter(({ layer }) => Object.values(scene.layers).includes(layer));
  },
  arrange: (options) => scene.arrange(options),
  prepare: async (tile) => void (await ofTile(tile)),
  paint: async (tile, style) => paint(await ofTile(tile), tile, style),
  pick: async (at, radius, zoom) => queries.pick(await some("features", { zoom, within: queries.around(at, radius) }), at, radius),
  names: async (within, zoom) => queries.names(await some("names", { zoom, within }), within),
  async search(text) {
    const { layers } = await some("search", { text });
    if (!layers.plan?.tile) return queries.search(scene, text);
    return { sites: layers.plan.points.marks.map((_, shape) => queries.siteOf(layers.plan, shape)), count: layers.plan.count ?? 0 };
  },
  outliers: () => queries.outliers(scene),
};

self.onmessage = async ({ data: { call, name, values } }) => {
  try {
    const value = await CALLS[name](...values);
    self.postMessage({ call, value }, value instanceof ImageBitmap ? [value] : []);
  } catch ({ message, kind }) {
    self.postMessage({ call, error: { message, kind } });
  }
};
