// Reads a plan, its changes, its findings or its roads, from the same GeoJSON that QGIS gets.

import { costPerPremise, look } from "../features.js";
import { beside, boxOf, flatten } from "../mercator.js";
import { parseExactly } from "../transport.js";
import { split } from "./collection.js";
import { Shapes } from "./shapes.js";

/** Between these, tiles of the last plan are painted. */
const FEATURES_AT_ONCE = 10_000;
const giveWay = () => new Promise((resume) => setTimeout(resume));

/** Without `project`, it is a plan, and finds its own. */
export async function readFeatures(bytes, project) {
  const collection = split(bytes);
  const [head, points, lines] = [parseExactly(collection.head), new Shapes(), new Shapes()];
  const tally = { cables: 0, sites: 0, towns: 0, served: 0 };
  let isOfRoads = false;
  for (let number = 0; number < collection.count; number++) {
    if (number % FEATURES_AT_ONCE === 0) await giveWay();
    const { geometry, properties: facts } = JSON.parse(collection.feature(number));
    // They stand in their cabinets.
    if (facts.kind === "splitter") continue;
    isOfRoads ||= facts.kind === "site";
    count(tally, facts);
    const mark = { number, look: look(facts), phase: facts.phase };
    if (geometry?.type === "LineString") lines.add(geometry.coordinates, mark);
    if (geometry?.type === "Point") points.add([geometry.coordinates], Object.assign(mark, ofSite(facts)));
  }
  project ??= head.geographic ? ontoEarth(points) : ontoPlane(points);
  for (const shapes of [points, lines]) {
    await giveWay();
    shapes.finish(project);
  }
  Object.assign(head, { tally, isOfRoads, box: extent(points) });
  const feature = (number) => parseExactly(collection.feature(number));
  return { head, points, lines, project, feature, spacing: points.spacing() };
}

const legs = (line) => line.slice(1).map((end, at) => `${[`${line[at]}`, `${end}`].sort()}`);

/** One MultiLineString, with the lines that are `banned` or `forced` beside it. */
export function readRoads(bytes, project) {
  const [{ coordinates, banned = [], forced = [] }, lines] = [JSON.parse(new TextDecoder().decode(bytes)), new Shapes()];
  for (const [number, line] of coordinates.entries()) lines.add(line, { number, look: "road" });
  lines.finish(project);
  const feature = (number) => ({ geometry: { coordinates: coordinates[number] } });
  const sharesALeg = (own) => (line) => legs(line).some((leg) => own.has(leg));
  const [isBanned, isForced] = [banned, forced].map((own) => sharesALeg(new Set(own.flatMap(legs))));
  return { head: {}, points: new Shapes(), lines, feature, isBanned, isForced };
}

function count(tally, { kind, source, serve, status }) {
  // An exchange is no customer.
  if (source === true) return;
  if (kind === "cable") tally.cables++;
  if (kind === "site") tally.sites++;
  if (kind === "town" && serve) tally.towns++;
  if (status === "served") tally.served++;
}

const ofSite = (facts) => ({
  id: facts.site ?? facts.town ?? facts.cabinet,
  name: facts.name === facts.site ? null : facts.name,
  finding: facts.finding,
  isLeftOut: facts.status === "left_out",
  cost: costPerPremise(facts),
  route: facts.source === true ? null : facts.route_metres,
});

/** A site that is out of reach may be anywhere, such as where its latitude and longitude were swapped. */
function extent(points) {
  const all = [...points.marks.keys()];
  const wanted = all.filter((shape) => !points.marks[shape].isLeftOut);
  return all.length > 0 ? boxOf((wanted.length > 0 ? wanted : all).map((shape) => points.first(shape))) : null;
}

/** A country that straddles the date line stays in one piece. */
function ontoEarth(points) {
  const [first = 0] = points.first(Math.max(0, points.marks.findIndex((mark) => !mark.isLeftOut)));
  return ([longitude, latitude]) => flatten([beside(first, longitude), latitude]);
}

/** Coordinates of no known kind are fitted into one degree at the equator. */
function ontoPlane(points) {
  const [left, bottom, right, top] = boxOf(points.marks.map((_, shape) => points.first(shape)));
  const size = 360 * (Math.max(right - left, top - bottom) || 1);
  return ([x, y]) => [0.5 + (x - left) / size, 0.5 - (y - bottom) / size];
}
