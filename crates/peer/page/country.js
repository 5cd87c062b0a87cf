// A job whose file is in pieces. Its plan stays at the peer, which draws one edition after another.

import * as api from "./api.js";
import { ask } from "./background.js";

/** With more sites, a comparison and the roads are more than a browser can hold. */
const MOST_SITES_HELD = 500_000;
const BETWEEN_LOOKS_MS = 2000;

/** By job. It never changes. */
const areInPieces = new Map();

export const isHuge = (plan) => plan?.source != null && plan.tally.sites > MOST_SITES_HELD;

/** It changes whenever the peer is to be asked again. */
export const look = (job) => (areInPieces.get(job) ? Math.floor(Date.now() / BETWEEN_LOOKS_MS) : "");

/**
 * `path` is of the plan's GeoJSON, and `shown` is the head on the map. Returns null for a file that is not in pieces. Otherwise it
 * has the `head` of any edition that is to take its place, whether that is `onlySites`, and the `fault` of a later one.
 */
export async function loadCountry(job, path, shown) {
  if (areInPieces.get(job) === false) return null;
  const { edition, fault } = await api.json(path.replace("/plan?format=geojson", "/map?"), { seconds: 600 });
  areInPieces.set(job, edition != null);
  if (edition == null) return null;
  const [source, onlySites] = [`watch/${job}/map/part?edition=${edition}`, edition === "sites"];
  const isNews = shown?.source === source ? await ask("hasMissed") : !shown || !onlySites;
  return { head: isNews ? await ask("loadCountry", source, api.token()) : null, onlySites, fault };
}
