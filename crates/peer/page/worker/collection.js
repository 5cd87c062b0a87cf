// GeoJSON that stays in its bytes. A region's is longer than a string may be, and is many times as large as objects.

const [QUOTE, BACKSLASH, OPEN_LIST, CLOSE_LIST, OPEN, CLOSE] = new TextEncoder().encode('"\\[]{}');
const decoder = new TextDecoder();

/** The peer writes `features` last. Returns the text of all else, their number, and a way to get the text of each. */
export function split(bytes) {
  let [depth, listStart, ends] = [0, 0, []];
  for (let at = 0; at < bytes.length; at++) {
    const byte = bytes[at];
    if (byte === QUOTE) {
      for (at++; at < bytes.length && bytes[at] !== QUOTE; at++) if (bytes[at] === BACKSLASH) at++;
    } else if (byte === OPEN || byte === OPEN_LIST) {
      depth++;
      if (depth === 2) [listStart, ends] = [at, []];
      if (depth === 3) ends.push(at);
    } else if ((byte === CLOSE || byte === CLOSE_LIST) && depth-- === 3) ends.push(at + 1);
  }
  const text = (from, to) => decoder.decode(bytes.subarray(from, to));
  return {
    head: `${text(0, listStart)}[]}`,
    count: ends.length / 2,
    feature: (number) => text(ends[2 * number], ends[2 * number + 1]),
  };
}
