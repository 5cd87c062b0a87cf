// What the pointer is on, in a line, and all its figures on a click.

import { ask } from "../background.js";
import { element, find, write } from "../dom.js";
import { describe, figures } from "../features.js";
import { unflatten } from "../mercator.js";
import { Popup } from "../vendor/maplibre-gl.mjs";
import { NOTHING, tileZoom } from "./canvas.js";

/** How near the pointer must come. */
const HOVER_PIXELS = 7;
/** MapLibre's, at zoom 0. */
const WORLD_PIXELS = 512;

const tooltip = find("#tooltip");
let popup = null;
let askAbout = null;
/** The pointer's last move, while it is on the map. */
let pointer = null;

export const closePopup = () => popup?.remove();

/** `offer` gets the route that was clicked, and returns what to show below its figures. */
export function onRouteClick(offer) {
  askAbout = offer;
}

function card(facts) {
  if (!facts) return [element("b", {}, "From junction to junction")];
  const { title, rows } = figures(facts);
  const row = ([name, value]) => element("tr", {}, element("th", {}, name), element("td", {}, value));
  return [element("b", {}, title), element("table", {}, ...rows.map(row))];
}

function open(map, place, content) {
  closePopup();
  hideTooltip();
  popup = new Popup({ maxWidth: "320px", closeOnClick: false, focusAfterOpen: false, offset: 6 });
  popup.setLngLat(place).setDOMContent(element("div", { className: "figures" }, ...content)).addTo(map);
}

export const openSite = (map, { facts, at }) => open(map, unflatten(at), card(facts));

function openRoute(map, place, route) {
  open(map, place, [...card(route.facts), askAbout(route)]);
  map.getSource("picked").setData({ type: "LineString", coordinates: route.line.map(unflatten) });
  popup.on("close", () => map.getSource("picked").setData(NOTHING));
}

export function hideTooltip() {
  pointer = null;
  find("#map").classList.remove("on-route", "on-site");
  write(tooltip, "");
}

/** `locate` takes a place of the map to the plan's plane. */
export function followPointer(map, locate) {
  const pick = ({ lngLat }) => ask("pick", locate(lngLat), HOVER_PIXELS / WORLD_PIXELS / 2 ** map.getZoom(), tileZoom(map)).catch((failure) => ({ failure }));
  let isAsking = false;
  async function hover() {
    if (isAsking || !pointer) return;
    const asked = pointer;
    isAsking = true;
    const { facts, site, route } = await pick(asked);
    isAsking = false;
    if (pointer !== asked) return hover();
    find("#map").classList.toggle("on-route", !!route);
    find("#map").classList.toggle("on-site", !!site);
    write(tooltip, facts ? describe(facts) : "");
    // It slides under the pointer, and so stays within the map.
    const { x, y } = asked.point;
    tooltip.style.translate = `calc(${x}px - ${(100 * x) / find("#map").clientWidth}%) calc(${y - 12}px - 100%)`;
  }
  map.on("mousemove", (event) => {
    pointer = map.isMoving() ? null : event;
    hover();
  });
  map.on("mouseout", hideTooltip);
  map.on("movestart", hideTooltip);
  map.on("click", async (event) => {
    const { site, route, failure } = await pick(event);
    if (failure) open(map, event.lngLat, [element("p", { className: "error" }, `That failed: ${failure.message}.`)]);
    else if (site) openSite(map, site);
    else if (route) openRoute(map, event.lngLat, route);
    else closePopup();
  });
}
