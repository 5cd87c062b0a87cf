// The MapLibre map. It moves the tiles that the worker paints, over the land.

import { ask } from "../background.js";
import { colour, find } from "../dom.js";
import { LOOKS } from "../features.js";
import { MapLibreMap, NavigationControl, ScaleControl, addProtocol } from "../vendor/maplibre-gl.mjs";

const TILE_SIZE = 256;
/** Pixels painted for each of the screen's. From 1.41 on, MapLibre would show a copy at half the size. */
const SHARPNESS = 1.25;
export const NOTHING = { type: "FeatureCollection", features: [] };

const shades = ["cost", "phase"].flatMap((kind) => [0, 1, 2, 3, 4, 5].map((rank) => `${kind}-${rank}`));
const colours = Object.fromEntries([...Object.keys(LOOKS), ...shades].map((look) => [look, colour(look)]));
/** Counts the changes of what the tiles show. */
let edition = 0;
/** Between two levels of zoom, tiles are stretched or shrunk to about this. */
let shownSize = TILE_SIZE;

/** Tiles wait here and not at the worker, so that none is painted once it is out of view, and a click need not wait for all. */
let queue = Promise.resolve();

async function paint(tile, signal) {
  for (;;) {
    signal.throwIfAborted();
    const asked = edition;
    const style = { size: shownSize, sharpness: Math.min(2, SHARPNESS * devicePixelRatio), colours };
    const data = await ask("paint", tile, style);
    if (asked === edition) return { data };
  }
}

/** That of the tiles that are shown. */
export const tileZoom = (map) => Math.max(0, Math.round(map.getZoom() + 1));

addProtocol("plan", async ({ url }, { signal }) => {
  const tile = url.split("/").slice(-3).map(Number);
  // A country's are fetched side by side.
  await ask("prepare", tile);
  const next = () => paint(tile, signal);
  queue = queue.then(next, next);
  return queue;
});

/** Null in a browser with no WebGL. */
export async function createMap() {
  const layers = [
    { id: "land", source: "land", type: "fill", paint: { "fill-color": colour("land"), "fill-outline-color": colour("border") } },
    { id: "picked", source: "picked", type: "line", layout: { "line-cap": "round" }, paint: { "line-color": colour("picked"), "line-width": 10 } },
  ];
  const sources = { land: { type: "geojson", data: NOTHING }, picked: { type: "geojson", data: NOTHING } };
  const flat = { dragRotate: false, touchPitch: false, maxPitch: 0 };
  let map;
  try {
    map = new MapLibreMap({ container: find("#map"), style: { version: 8, sources, layers }, attributionControl: false, maxZoom: 20, ...flat });
  } catch {
    return null;
  }
  map.touchZoomRotate.disableRotation();
  map.keyboard.disableRotation();
  map.addControl(new NavigationControl({ showCompass: false }), "bottom-right");
  map.addControl(new ScaleControl(), "bottom-left");
  map.on("moveend", () => {
    const zoom = map.getZoom();
    const size = 4 * Math.round((TILE_SIZE / 4) * 2 ** (Math.round(4 * (zoom - Math.round(zoom))) / 4));
    if (size === shownSize) return;
    shownSize = size;
    if (map.getSource("plan")) repaint(map);
  });
  await map.once("style.load");
  return map;
}

/** The old tiles stay until the new ones have come. */
export function repaint(map) {
  edition++;
  if (map.getSource("plan")) return map.refreshTiles("plan");
  map.addSource("plan", { type: "raster", tiles: ["plan://{z}/{x}/{y}"], tileSize: TILE_SIZE });
  map.addLayer({ id: "plan", source: "plan", type: "raster", paint: { "raster-fade-duration": 0 } });
}

export function wipe(map) {
  if (map.getSource("plan")) map.removeLayer("plan").removeSource("plan");
  map.getSource("land").setData(NOTHING);
}
