// The best tree on a map. The worker holds its features, and this thread only the head of each layer.

import { ask } from "../background.js";
import { colour, element, find, write } from "../dom.js";
import { summarise } from "../features.js";
import { beside, flatten, unflatten } from "../mercator.js";
import { createMap, repaint, wipe } from "./canvas.js";
import { clearLabels, showLabels } from "./labels.js";
import { landAround } from "./land.js";
import { closePopup, followPointer, hideTooltip, openSite } from "./pointer.js";

const NO_WEBGL = "This browser has WebGL switched off, so it cannot draw the map. The plan is in the downloads.";
const [colouring, wantsFindings] = [find("#colouring"), find("#findings")];

/** It is made for the first plan that has coordinates. */
let [map, opening] = [null, null];
/** Null until a job's first plan has come. */
let plan = null;
/** Whether the map has been moved to that. */
let isPlaced = false;
const shown = new Set();
let visits = 0;
let keepsView = false;

/** The next plan is of the same place, and is shown where this one is. */
export function keepView() {
  keepsView = true;
}

export function clearPlan() {
  if (shown.size === 0) return;
  ask("hide", [...shown]);
  shown.clear();
  [plan, isPlaced] = [null, false];
  visits++;
  closePopup();
  hideTooltip();
  clearLabels();
  if (map) wipe(map);
  write(find("#map-notes"), "");
  find("#map-key").replaceChildren();
}

/** A map that is already drawn stays, even if a newer one cannot be had. */
export function explainNoPlan(reason) {
  if (!plan) write(find("#no-map"), reason);
}

export async function showPlan(head) {
  const [isFirst, visit] = [!plan, visits];
  plan = head;
  // Its figures are of the last tree.
  find(".figures")?.classList.add("outdated");
  showLayer("plan", head);
  if (!head.box) return write(find("#no-map"), "This instance has no coordinates. Its tree is in the CSV and the answer.");
  find("#map-caption").hidden = false;
  opening ??= open();
  await opening;
  if (visit !== visits) return;
  write(find("#map-notes"), [summarise(plan), ...plan.notes].join(" "));
  write(find("#no-map"), map ? "" : NO_WEBGL);
  if (map && isFirst) showGround();
  else if (isPlaced && plan.source) showLabels(map, locate);
}

/** Shows the `plan`, `roads`, `changes` or `findings` that were last loaded. With no `head`, it takes them away. */
export function showLayer(name, head) {
  if (head) shown.add(name);
  else if (!shown.delete(name)) return;
  if (head) ask("show", name);
  else ask("hide", [name]);
  draw();
}

async function draw() {
  if (!isPlaced) return;
  const visit = visits;
  colouring.disabled = shown.has("changes");
  const arranged = ask("arrange", { colouring: colouring.value, showsFindings: plan.isOfRoads && wantsFindings.checked });
  repaint(map);
  const entries = (await arranged).map(([look, words]) => {
    const entry = element("span", { className: "look" }, words);
    entry.style.setProperty("--swatch", colour(look));
    return entry;
  });
  if (visit === visits) find("#map-key").replaceChildren(...entries);
}

/** The world repeats to the east and west, and the plan is in one copy of it. */
const locate = ({ lng, lat }) => flatten([beside(unflatten(plan?.box ?? [0, 0])[0], lng), lat]);

async function open() {
  map = await createMap();
  if (!map) return;
  followPointer(map, locate);
  map.on("moveend", () => isPlaced && showLabels(map, locate));
}

function showWhole() {
  const [left, top, right, bottom] = plan.box;
  const padding = { top: 60, right: 60, bottom: 40, left: 30 };
  const corners = [unflatten([left, bottom]), unflatten([right, top])];
  map.resize().fitBounds(corners, { padding, maxZoom: plan.isOfRoads ? 17 : 13, animate: false });
}

/** The coasts are too coarse for a plan of streets, which they would put in the sea. */
async function showGround() {
  const [kind, visit] = [plan.isOfRoads ? "streets" : plan.geographic ? "countries" : "plane", visits];
  find("#map").dataset.ground = kind;
  if (!keepsView) showWhole();
  [keepsView, isPlaced] = [false, true];
  draw();
  showLabels(map, locate);
  if (kind !== "countries") return;
  const land = await landAround(map.getBounds().toArray());
  if (visit === visits) map.getSource("land").setData(land);
}

/** Goes near enough to tell it from its neighbours, and shows its figures. */
export function visitSite(site) {
  if (!isPlaced) return;
  map.jumpTo({ center: unflatten(site.at), zoom: Math.max(map.getZoom(), plan.isOfRoads ? 17 : 9) });
  openSite(map, site);
}

find("#whole-map").onclick = () => isPlaced && showWhole();
colouring.onchange = wantsFindings.onchange = draw;
