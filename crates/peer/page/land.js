// The countries' outlines, to draw beneath a plan between towns.

import { colour } from "./dom.js";

let countries = null;

/** The same longitude, give or take whole turns, as near as can be to another. */
export const beside = (other, longitude) => longitude + 360 * Math.round((other - longitude) / 360);

export async function landWithin(bounds) {
  countries ??= fetch("vendor/countries.json").then(async (response) => outlines(await response.json()));
  const all = await countries.catch(() => ((countries = null), []));
  const style = {
    pane: "ground",
    interactive: false,
    weight: 1,
    color: colour("border"),
    fillColor: colour("land"),
    fillOpacity: 1,
  };
  const near = all.filter((outline) => L.latLngBounds(outline[0]).intersects(bounds));
  return near.map((outline) => L.polygon(outline, style));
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
