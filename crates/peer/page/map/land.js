// The countries' outlines, to draw beneath a plan between towns.

import { beside, boxOf } from "../mercator.js";

let countries = null;

/** Those near a view, as one MultiPolygon. */
export async function landAround([[west, south], [east, north]]) {
  countries ??= fetch("vendor/countries.json").then(async (response) => outlines(await response.json()));
  const all = await countries.catch(() => {
    countries = null;
    return [];
  });
  const margin = 3 * Math.max(east - west, north - south);
  const isNear = ([outer]) => {
    const [left, bottom, right, top] = boxOf(outer);
    const turns = beside(west, (left + right) / 2) - (left + right) / 2;
    return left + turns < east + margin && right + turns > west - margin && bottom < north + margin && top > south - margin;
  };
  return { type: "MultiPolygon", coordinates: all.filter(isNear) };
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
  return ring.map(([longitude, latitude]) => {
    last = beside(last, longitude);
    return [last, latitude];
  });
}
