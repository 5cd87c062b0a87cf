// Points or lines on the map's plane, in flat arrays, with an index by place.

import "../vendor/flatbush.js";

export class Shapes {
  /** Each x, and then its y. */
  xy = [];
  /** Where each shape begins in those, and where the last ends. */
  starts = [0];
  /** What is kept of each shape's feature. */
  marks = [];

  add(positions, mark) {
    for (const [x, y] of positions) this.xy.push(x, y);
    this.starts.push(this.xy.length);
    this.marks.push(mark);
  }

  /** `project` takes a position of the file to the map. */
  project(project) {
    const { xy } = this;
    for (let at = 0; at < xy.length; at += 2) [xy[at], xy[at + 1]] = project([xy[at], xy[at + 1]]);
  }

  /** The same, and makes the index. */
  finish(project) {
    const { xy, starts, marks } = this;
    this.project(project);
    if (marks.length === 0) return;
    this.index = new Flatbush(marks.length);
    for (let shape = 0; shape < marks.length; shape++) {
      let [left, top, right, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
      for (let at = starts[shape]; at < starts[shape + 1]; at += 2) {
        const [x, y] = [xy[at], xy[at + 1]];
        [left, top, right, bottom] = [Math.min(left, x), Math.min(top, y), Math.max(right, x), Math.max(bottom, y)];
      }
      this.index.add(left, top, right, bottom);
    }
    this.index.finish();
  }

  first(shape) {
    return this.xy.slice(this.starts[shape], this.starts[shape] + 2);
  }

  /** With no index, that is all of them. */
  within(box) {
    return this.index?.search(...box) ?? [...this.marks.keys()];
  }

  /** Of those that pass `test`. The nearest place on it is a `share` of the way along a `leg`. */
  nearest([x, y], radius, test) {
    const { xy, starts } = this;
    let found = null;
    for (const shape of this.within([x - radius, y - radius, x + radius, y + radius]).filter(test)) {
      const [start, last] = [starts[shape], starts[shape + 1] - 2];
      for (let from = start; from === start || from < last; from += 2) {
        const to = Math.min(from + 2, last);
        const [east, south, dx, dy] = [xy[to] - xy[from], xy[to + 1] - xy[from + 1], x - xy[from], y - xy[from + 1]];
        const share = Math.max(0, Math.min(1, (dx * east + dy * south) / (east ** 2 + south ** 2) || 0));
        const distance = Math.hypot(dx - share * east, dy - share * south);
        if (distance < (found?.distance ?? radius)) found = { shape, leg: (from - start) / 2, share, distance };
      }
    }
    return found;
  }

  /** How far apart its points usually are. */
  spacing() {
    const gaps = [];
    for (let shape = 0; shape < this.marks.length; shape += Math.ceil(this.marks.length / 200)) {
      const [x, y] = this.first(shape);
      const [farX, farY] = this.first(this.index.neighbors(x, y, 13).at(-1));
      gaps.push(Math.hypot(farX - x, farY - y) / 2);
    }
    return gaps.sort((one, other) => one - other)[gaps.length >> 1] || 1;
  }
}
