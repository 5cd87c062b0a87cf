// What the map shows of its layers, and in which look.

import { LOOKS } from "../features.js";
import { COLOURINGS } from "./shades.js";

export class Scene {
  /** Any of `roads`, `plan`, `changes` and `findings`. */
  layers = {};
  /** Each is a `layer`, and gives the `look` of its marks. One that has none is hidden. */
  parts = [];
  /** In the order of drawing. */
  looks = [];

  /** The same, but where the plan is a country's, with only what `fetch` gets of that. */
  async near(fetch) {
    const { layers, parts, looks } = this;
    if (!layers.plan?.tile) return this;
    const [whole, others] = [layers.plan, { ...layers }];
    const plan = { ...whole, ...(await fetch(whole)) };
    return { layers: { ...others, plan }, parts: parts.map((part) => (part.layer === whole ? { ...part, layer: plan } : part)), looks };
  }

  /** Returns the key: each look that is shown, with its words. */
  arrange({ colouring, showsFindings }) {
    const { roads, plan, changes, findings } = this.layers;
    this.parts = [];
    if (!plan) return [];
    const [own, shades] = [(mark) => mark.look, COLOURINGS[changes ? "status" : colouring](plan)];
    this.parts = [
      { layer: roads, look: own },
      { layer: changes, look: own },
      { layer: plan, look: changes ? onlyUnserved(changes) : shades.look },
      { layer: showsFindings && findings, look: own },
    ].filter(({ layer }) => layer);
    const shown = new Set();
    for (const { layer, look } of this.parts) {
      for (const { marks } of [layer.points, layer.lines]) for (const mark of marks) shown.add(look(mark));
    }
    const key = Object.entries({ ...LOOKS, ...shades.words }).filter(([look]) => shown.has(look));
    this.looks = key.map(([look]) => look);
    return key.filter(([, words]) => words);
  }
}

/** A comparison has only what one of its plans serves, and every site is to be shown. */
function onlyUnserved(changes) {
  const dropped = new Set(changes.points.marks.filter(({ look }) => look === "dropped").map(({ id }) => id));
  return ({ look, id }) => (look === "unserved" && !dropped.has(id) ? look : null);
}
