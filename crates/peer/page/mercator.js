// The map's own plane, on which the world is a square of side 1 with north at the top.

const MOST_LATITUDE = 85;
const RADIANS = Math.PI / 180;

/** The same longitude, give or take whole turns, as near as can be to another. */
export const beside = (other, longitude) => longitude + 360 * Math.round((other - longitude) / 360);

export function flatten([longitude, latitude]) {
  const angle = Math.max(-MOST_LATITUDE, Math.min(MOST_LATITUDE, latitude)) * RADIANS;
  return [0.5 + longitude / 360, 0.5 - Math.asinh(Math.tan(angle)) / (2 * Math.PI)];
}

export const unflatten = ([x, y]) => [360 * (x - 0.5), Math.atan(Math.sinh(2 * Math.PI * (0.5 - y))) / RADIANS];

/** As least x, least y, most x and most y. */
export function boxOf(positions) {
  const box = [Infinity, Infinity, -Infinity, -Infinity];
  for (const [x, y] of positions) {
    box[0] = Math.min(box[0], x);
    box[1] = Math.min(box[1], y);
    box[2] = Math.max(box[2], x);
    box[3] = Math.max(box[3], y);
  }
  return box;
}
