// Paints one tile of the map. A frame then costs the same whatever the plan's size, also with no GPU (journal/drawing-a-region.md).

/** These are few, and are what one looks for. */
const BOLD = ["added", "dropped", "exchange", "cabinet"];
/** In pixels: how far what lies in the next tile can reach into this one. */
const MARGIN = 8;
/** The time to draw one path grows faster than its length. */
const SHAPES_A_PATH = 32;
/** A smaller dot looks the same as a square, which is far quicker. */
const LEAST_ROUND = 1.2;

const clamp = (least, value, most) => Math.max(least, Math.min(most, value));

/** A country's tile has one dot and one stub for each two pixels, which must fill them. A line of one painted pixel is far quicker than a wider one. */
const THINNED = { radius: 0.9, width: 0.79 };

/** All that can show in a tile. */
export function boxOfTile([zoom, column, row]) {
  const [side, margin] = [2 ** -zoom, MARGIN / 180];
  return [column - margin, row - margin, column + 1 + margin, row + 1 + margin].map((own) => own * side);
}

/** `size` is the tile's in pixels of the page, and `sharpness` how many are painted for each. */
export function paint(scene, [zoom, column, row], { size, sharpness, colours }) {
  const canvas = new OffscreenCanvas(size * sharpness, size * sharpness);
  // This keeps the work off the GPU, where the page's frames would wait for it.
  const pen = canvas.getContext("2d", { willReadFrequently: true });
  const { plan } = scene.layers;
  if (!plan?.head.box) return canvas.transferToImageBitmap();
  pen.scale(sharpness, sharpness);
  pen.lineCap = pen.lineJoin = "round";
  const [side, scale] = [2 ** -zoom, size * 2 ** zoom];
  const turns = Math.round(plan.head.box[0] - (column + 0.5) * side);
  const frame = { left: column * side + turns, top: row * side, scale, size };
  // Dots and lines grow as the sites move apart.
  const room = plan.spacing * scale;
  const least = plan.tile ? THINNED : { radius: 0.5, width: 0.35 };
  const radius = clamp(least.radius, 0.45 * Math.sqrt(room), 4);
  const width = clamp(least.width, Math.min(0.3 * room, (plan.head.isOfRoads ? 0.6 : 0.8) * Math.sqrt(room)), 3.5);
  const [lines, points] = ["lines", "points"].map((kind) => gather(scene, kind, frame));
  const stroke = (look) => {
    pen.strokeStyle = colours[look];
    pen.lineWidth = look === "road" ? clamp(0.7, 0.3 * Math.sqrt(room), 3) : BOLD.includes(look) ? width + 2 : width;
    trace(pen, lines.get(look), frame);
  };
  const fill = (look) => {
    pen.fillStyle = colours[look];
    dot(pen, points.get(look), frame, BOLD.includes(look) ? radius + 2.5 : look === "served" ? radius : 1.3 * radius);
  };
  // No plain site ever covers a cable, and no cable a site that has something to tell.
  const [ground, plain] = [["road"], ["site", "junction", "served"]];
  const rest = scene.looks.filter((look) => !ground.includes(look) && !plain.includes(look));
  rest.sort((one, other) => BOLD.includes(one) - BOLD.includes(other));
  ground.forEach(stroke);
  plain.forEach(fill);
  rest.forEach(stroke);
  rest.forEach(fill);
  return canvas.transferToImageBitmap();
}

/** By look, what is to be drawn. Of the dots and stubs that lie within one pixel, one will do. */
function gather(scene, kind, { left, top, scale, size }) {
  const [found, width, margin] = [new Map(), size + 2 * MARGIN, MARGIN / scale];
  const box = [left - margin, top - margin, left + size / scale + margin, top + size / scale + margin];
  for (const { layer, look } of scene.parts) {
    const { xy, starts, marks } = layer[kind];
    const pixel = (at) => Math.floor((xy[at + 1] - box[1]) * scale) * width + Math.floor((xy[at] - box[0]) * scale);
    for (const shape of layer[kind].within(box)) {
      const own = look(marks[shape]);
      if (!own) continue;
      if (!found.has(own)) found.set(own, { shapes: [], taken: new Uint8Array(width * width) });
      const [{ shapes, taken }, from, to] = [found.get(own), starts[shape], starts[shape + 1]];
      const first = pixel(from);
      let at = from + 2;
      while (at < to && pixel(at) === first) at += 2;
      if (at === to && taken[first]) continue;
      if (at === to) taken[first] = 1;
      shapes.push({ xy, from, to });
    }
  }
  return found;
}

function trace(pen, { shapes } = { shapes: [] }, { left, top, scale }) {
  for (let start = 0; start < shapes.length; start += SHAPES_A_PATH) {
    pen.beginPath();
    for (const { xy, from, to } of shapes.slice(start, start + SHAPES_A_PATH)) {
      pen.moveTo((xy[from] - left) * scale, (xy[from + 1] - top) * scale);
      for (let at = from + 2; at < to; at += 2) pen.lineTo((xy[at] - left) * scale, (xy[at + 1] - top) * scale);
    }
    pen.stroke();
  }
}

function dot(pen, { shapes } = { shapes: [] }, { left, top, scale }, radius) {
  for (const { xy, from } of shapes) {
    const [x, y] = [(xy[from] - left) * scale, (xy[from + 1] - top) * scale];
    if (radius < LEAST_ROUND) {
      pen.fillRect(x - 0.9 * radius, y - 0.9 * radius, 1.8 * radius, 1.8 * radius);
      continue;
    }
    pen.beginPath();
    pen.arc(x, y, radius, 0, 2 * Math.PI);
    pen.fill();
  }
}
