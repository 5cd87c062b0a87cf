// A plan that stays at the peer. Each tile, click and search fetches its own few features (journal/drawing-a-country.md).

import { beside, flatten, unflatten } from "../mercator.js";
import { parseExactly } from "../transport.js";
import { readFeatures } from "./layer.js";
import { Shapes } from "./shapes.js";

const TILES_KEPT = 120;
const STEPS_PER_DEGREE = 1e7;

const [bits, float] = ((buffer) => [new Uint32Array(buffer), new Float32Array(buffer)])(new ArrayBuffer(4));

/** The first 20 bits of a float, plus one. */
function figure(short) {
  bits[0] = (short - 1) << 12;
  return short ? float[0] : null;
}

const markOf = (looks, look, phase, cost, route) => ({ look: looks[look], phase: phase || null, cost: figure(cost), route: figure(route) });

/** The form is `Shapes` in the peer's maps/src/plan/pyramid/format.rs. */
function readShapes(bytes, looks, project) {
  let [at, x, y] = [1, 0, 0];
  const next = () => {
    let [number, shift] = [0, 0];
    for (; bytes[at] > 127; shift += 7) number |= (bytes[at++] & 127) << shift;
    number |= bytes[at++] << shift;
    return (number >>> 1) ^ -(number & 1);
  };
  const [points, lines, unit] = [new Shapes(), new Shapes(), 2 ** bytes[0]];
  const degrees = (steps) => (steps * unit + (unit - 1) / 2) / STEPS_PER_DEGREE;
  for (next(); at < bytes.length; ) {
    const [mark, positions] = [markOf(looks, next(), next(), next(), next()), []];
    for (let left = next(); left > 0; left--) {
      x = (x + next()) | 0;
      y = (y + next()) | 0;
      positions.push([degrees(x), degrees(y)]);
    }
    (positions.length > 1 ? lines : points).add(positions, mark);
  }
  // All of them are in their tile.
  for (const shapes of [points, lines]) shapes.project(project);
  return { points, lines };
}

/** `fetchPart` takes the query's parameters. */
export async function readCountry(fetchPart) {
  const { overview, ...head } = parseExactly(new TextDecoder().decode(await fetchPart({ part: "head" })));
  const { tally, extent, spacing, looks, marks } = overview;
  const project = ([longitude, latitude]) => flatten([beside(extent ? (extent[0] + extent[2]) / 2 : 0, longitude), latitude]);
  const box = extent && [...project([extent[0], extent[3]]), ...project([extent[2], extent[1]])];
  const inDegrees = ([left, top, right, bottom]) => {
    const [[west, south], [east, north]] = [unflatten([left, bottom]), unflatten([right, top])];
    const turns = beside(0, (west + east) / 2) - (west + east) / 2;
    return [west + turns, south, east + turns, north];
  };
  const tiles = new Map();
  const country = {
    head: { ...head, tally, box, isOfRoads: true },
    project,
    spacing: spacing || 1,
    // A sample, for the classes and the key.
    points: { marks: marks.map((own) => markOf(looks, ...own)) },
    lines: { marks: [] },
    /** Whether a tile has failed to come. */
    hasMissed: false,
    /** Its `points` and `lines`. */
    tile(zoom, within) {
      const key = `${zoom} ${within}`;
      const miss = () => {
        tiles.delete(key);
        country.hasMissed = true;
        return { points: new Shapes(), lines: new Shapes() };
      };
      const read = (bytes) => readShapes(bytes, looks, project);
      const tile = tiles.get(key) ?? fetchPart({ part: "shapes", zoom, bbox: inDegrees(within) }).then(read, miss);
      tiles.delete(key);
      tiles.set(key, tile);
      if (tiles.size > TILES_KEPT) tiles.delete(tiles.keys().next().value);
      return tile;
    },
    /** A layer of some `features`, `names`, or of what a `search` finds. */
    async some(part, { within, ...query }) {
      const bytes = await fetchPart({ part, ...query, ...(within && { bbox: inDegrees(within) }) });
      const { points, lines, feature, head } = await readFeatures(bytes, project);
      return { points, lines, feature, count: head.count };
    },
  };
  return country;
}
