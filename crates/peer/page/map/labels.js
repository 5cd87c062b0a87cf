// Names go to the sites that come first in the file, as far as they fit.

import { ask } from "../background.js";
import { element } from "../dom.js";
import { boxOf, unflatten } from "../mercator.js";
import { Marker } from "../vendor/maplibre-gl.mjs";
import { tileZoom } from "./canvas.js";

const MOST_LABELS = 40;
/** In pixels: the room that one name keeps clear. */
const ROOM = { x: 130, y: 55 };

let [markers, turn] = [[], 0];

export function clearLabels() {
  turn++;
  for (const marker of markers.splice(0)) marker.remove();
}

/** `locate` takes a place of the map to the plan's plane. */
export async function showLabels(map, locate) {
  const [own, view] = [++turn, map.getBounds()];
  const names = await ask("names", boxOf([view.getSouthWest(), view.getNorthEast()].map(locate)), tileZoom(map)).catch(() => []);
  if (own !== turn) return;
  clearLabels();
  const taken = [];
  for (const { name, at } of names) {
    const point = map.project(unflatten(at));
    if (taken.some((other) => Math.abs(other.x - point.x) < ROOM.x && Math.abs(other.y - point.y) < ROOM.y)) continue;
    const label = element("div", { className: "town-label" }, name);
    markers.push(new Marker({ element: label, anchor: "top-left" }).setLngLat(unflatten(at)).addTo(map));
    if (taken.push(point) === MOST_LABELS) break;
  }
}
