// The best tree on a map, drawn from the same GeoJSON that QGIS gets.

import { colour, element, find, write } from "./dom.js";
import { count } from "./format.js";

const MOST_LABELS = 40;
/** Further down the file, a name would win its place only by being far from the others. */
const LABEL_CANDIDATES = 200;
/** In pixels: the room that one town's name keeps clear. */
const LABEL_ROOM = { x: 110, y: 45 };

const map = L.map("map", {
  preferCanvas: true,
  attributionControl: false,
  zoomSnap: 0.25,
  wheelPxPerZoomLevel: 160,
  minZoom: 1,
  maxZoom: 18,
});
// Land has a canvas of its own, so that it lies under the tree whenever it arrives.
map.createPane("land").style.zIndex = 300;
const land = L.layerGroup().addTo(map);
const cables = L.polyline([], { color: colour("accent"), interactive: false }).addTo(map);
const dots = L.featureGroup().addTo(map);
const scale = L.control.scale({ position: "topright", imperial: false });
const labels = L.layerGroup().addTo(map);

// Leaflet would take a string for HTML, so it is only ever handed elements.
dots.bindTooltip((dot) => element("span", {}, dot.options.town.name), { direction: "top" });

/** Null until a job's first plan is drawn. */
let towns = null;
let countries = null;

export function clearPlan() {
  towns = null;
  scale.remove();
  cables.setLatLngs([]);
  for (const group of [land, dots, labels]) group.clearLayers();
}

/** A map that is already drawn stays, even if a newer one cannot be had. */
export function explainNoPlan(reason) {
  if (!towns) write(find("#no-map"), reason);
}

export function showPlan(plan) {
  const features = plan.features.filter((feature) => feature.geometry);
  const [points, lines] = ["Point", "LineString"].map((type) =>
    features.filter(({ geometry }) => geometry.type === type),
  );
  if (points.length === 0)
    return explainNoPlan("This instance has no coordinates. Its tree is in the CSV and the answer.");
  const place = plan.geographic ? placeOnEarth(points) : placeOnPlane(points);
  if (!towns)
    drawTowns(
      points.map(({ geometry, properties }) => ({ ...properties, at: place(geometry.coordinates) })),
      plan.geographic,
    );
  cables.setLatLngs(lines.map(({ geometry }) => geometry.coordinates.map(place)));

  const served = towns.filter((town) => town.serve).length;
  const summary = `${count(served, plan.geographic ? "town" : "terminal")} to serve, ${count(lines.length, "cable")}.`;
  write(find("#map-caption"), [summary, ...plan.notes].join(" "));
  write(find("#no-map"), "");
  find("#map-caption").hidden = false;
}

/** The same longitude, give or take whole turns, as near as can be to another. */
const beside = (other, longitude) => longitude + 360 * Math.round((other - longitude) / 360);

/** A country that straddles the date line stays in one piece. */
function placeOnEarth([first]) {
  return ([longitude, latitude]) => L.latLng(latitude, beside(first.geometry.coordinates[0], longitude));
}

/** Coordinates of no known kind are fitted into one degree at the equator, where the map is flat. */
function placeOnPlane(points) {
  const { min, max } = L.bounds(points.map(({ geometry }) => geometry.coordinates));
  const size = Math.max(max.x - min.x, max.y - min.y) || 1;
  return ([x, y]) => L.latLng((y - min.y) / size, (x - min.x) / size);
}

function showWhole() {
  const margins = { paddingTopLeft: [20, 20], paddingBottomRight: [20, 60], maxZoom: 14, animate: false };
  map.invalidateSize().fitBounds(
    towns.map((town) => town.at),
    margins,
  );
}

function drawTowns(placed, isGeographic) {
  find("#map").classList.toggle("geographic", isGeographic);
  towns = placed;
  showWhole();
  if (isGeographic) scale.addTo(map);
  const [served, passed] = [colour("ink"), colour("border")];
  for (const town of towns) {
    dots.addLayer(
      L.circleMarker(town.at, {
        town,
        stroke: false,
        fillOpacity: 1,
        fillColor: town.serve ? served : passed,
      }),
    );
  }
  restyle();
  if (isGeographic) drawLand(map.getBounds().pad(3)).catch(() => (countries = null));
}

async function drawLand(bounds) {
  const drawnFor = towns;
  countries ??= fetch("vendor/countries.json").then(async (response) => outlines(await response.json()));
  const near = (await countries).filter((outline) => L.latLngBounds(outline[0]).intersects(bounds));
  const style = {
    pane: "land",
    interactive: false,
    weight: 1,
    color: colour("border"),
    fillColor: colour("land"),
    fillOpacity: 1,
  };
  if (towns === drawnFor) near.forEach((outline) => land.addLayer(L.polygon(outline, style)));
}

function outlines(topology) {
  const { features } = topojson.feature(topology, topology.objects.countries);
  const polygons = features.flatMap(({ geometry: { type, coordinates } }) =>
    type === "Polygon" ? [coordinates] : coordinates,
  );
  return polygons.map((rings) => rings.map(unwrap));
}

/** A ring that crosses the date line would otherwise be drawn across the whole map. */
function unwrap(ring) {
  let last = ring[0][0];
  return ring.map(([longitude, latitude]) => [latitude, (last = beside(last, longitude))]);
}

/** Dots grow as fewer are in view. Names go to the towns that come first in the file, as far as they fit. */
function restyle() {
  if (!towns) return;
  const view = map.getBounds();
  const visible = towns.filter((town) => view.contains(town.at));
  const radius = visible.length > 2000 ? 1.2 : visible.length > 300 ? 2.2 : 3.5;
  cables.setStyle({ weight: Math.min(radius, 2.5) });
  dots.eachLayer((dot) => dot.getRadius() !== radius && dot.setRadius(radius));
  labels.clearLayers();
  const taken = [];
  for (const town of find("#map").matches(".geographic") ? visible.slice(0, LABEL_CANDIDATES) : []) {
    const point = map.latLngToContainerPoint(town.at);
    const clashes = (other) =>
      Math.abs(other.x - point.x) < LABEL_ROOM.x && Math.abs(other.y - point.y) < LABEL_ROOM.y;
    if (taken.some(clashes)) continue;
    const icon = L.divIcon({ className: "town-label", iconSize: null, html: element("span", {}, town.name) });
    labels.addLayer(L.marker(town.at, { icon, interactive: false, keyboard: false }));
    if (taken.push(point) === MOST_LABELS) break;
  }
}

map.on("moveend", restyle);
find("#whole-map").onclick = showWhole;
