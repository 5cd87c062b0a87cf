// What the page asks about the scene. Each answer is small, whatever the plan's size.

const MOST_MATCHES = 8;
const MOST_OUTLIERS = 50;
/** Further down the file, a name would win its place only by being far from the others. */
const LABEL_CANDIDATES = 200;

/** A few centimetres. */
const HAIR = 1e-9;
const LAST_ZOOM = 22;

export const around = ([x, y], radius) => [x - radius, y - radius, x + radius, y + radius];

function nearest(parts, kind, at, radius, test = Boolean) {
  let best = null;
  for (const { layer, look } of parts) {
    const shapes = layer[kind];
    const found = shapes.nearest(at, best?.distance ?? radius, (shape) => test(look(shapes.marks[shape])));
    if (!found) continue;
    const { properties, geometry } = layer.feature(shapes.marks[found.shape].number);
    best = { ...found, facts: properties, positions: geometry.coordinates, at: shapes.first(found.shape) };
  }
  return best;
}

/** The `site` or finding, and the `route`, that are within `radius` of a place. */
export function pick({ parts, layers: { plan, roads, changes } }, at, radius) {
  if (!plan) return {};
  const [ways, drawn] = [true, false].map((wanted) => parts.filter(({ layer }) => (layer === roads) === wanted));
  const cable = nearest(drawn, "lines", at, radius);
  // A finding lies on top of its site.
  const site = nearest(drawn.toReversed(), "points", at, radius, (look) => look && !(cable && look === "junction"));
  const clicked = cable ?? nearest(ways, "lines", at, radius);
  const isLaid = !!cable && cable.facts.change !== "dropped";
  // A comparison cuts the plan's cables into parts, which end anywhere. A ban is of a whole one.
  const whole = (isLaid && changes && nearest([{ layer: plan, look: Boolean }], "lines", at, radius)) || clicked;
  const isBanned = !!cable && !isLaid && !!roads?.isBanned(cable.positions);
  const isForced = isLaid && !!roads?.isForced(whole.positions);
  return {
    site: site && { facts: site.facts, at: site.at },
    route: whole && { ...nameRoute(plan, whole), isLaid, isBanned, isForced, facts: whole.facts, line: whole.positions.map(plan.project) },
    facts: (site ?? cable)?.facts,
  };
}

/** As `what-if` names it. A `spot` is right on it, and clear of the routes that meet its ends. */
function nameRoute({ head }, { facts, positions, leg, share }) {
  if (!head.geographic) return { name: `${facts.from}:${facts.to}` };
  const [from, to = from] = positions.slice(leg);
  const along = (axis) => from[axis] + Math.min(0.8, Math.max(0.2, share)) * (to[axis] - from[axis]);
  const spot = `${along(1)},${along(0)}`;
  // Between towns, several routes may pass one place.
  if (!head.isOfRoads) return { name: facts ? `${facts.from}:${facts.to}@${spot}` : spot };
  // Along roads a cable is many edges, so it is named by its course. Two houses with one corner have one course for a drop.
  const whose = facts?.status === "new" && facts.site != null && facts.change !== "dropped" ? `${facts.site}@` : "";
  const course = positions.map(([x, y]) => `${y},${x}`).join(";");
  return facts?.metres > 0 ? { name: whose + course, spot: whose + spot } : { name: spot };
}

export const siteOf = ({ points, feature }, shape) => ({
  facts: feature(points.marks[shape].number).properties,
  at: points.first(shape),
});
const fold = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase().replaceAll("ß", "ss");

/** The sites whose id or name has every word, whatever its case and accents. Whole matches come first, then starts. */
export function search({ layers: { plan } }, text) {
  const wanted = fold(text).trim();
  if (!plan || !wanted) return { sites: [], count: 0 };
  plan.texts ??= plan.points.marks.map(({ id, name }) => fold(`\n${id}\n${name ?? ""}\n`));
  const [words, forms, ranks] = [wanted.split(/\s+/), [`\n${wanted}\n`, `\n${wanted}`, ""], [[], [], []]];
  for (const [shape, own] of plan.texts.entries()) {
    if (words.every((word) => own.includes(word))) ranks[forms.findIndex((form) => own.includes(form))].push(shape);
  }
  const found = ranks.flat();
  return { sites: found.slice(0, MOST_MATCHES).map((shape) => siteOf(plan, shape)), count: found.length };
}

/** Of the sites in a box, in the file's order. */
export function names({ layers: { plan } }, box) {
  if (!plan?.head.geographic) return [];
  const { points } = plan;
  const named = Uint32Array.from(points.within(box).filter((shape) => points.marks[shape].name)).sort();
  return [...named.slice(0, LABEL_CANDIDATES)].map((shape) => ({ name: points.marks[shape].name, at: points.first(shape) }));
}

/** For each kind in the report, how many it has, and the worst of them. */
export function outliers(scene) {
  const { findings } = scene.layers;
  const site = async (shape) => {
    const { facts, at } = siteOf(findings, shape);
    const within = around(at, HAIR);
    const { plan } = (await scene.near((country) => country.some("features", { zoom: LAST_ZOOM, within }))).layers;
    const own = plan.points.within(within).find((site) => `site ${plan.points.marks[site].id}` === facts.feature);
    return own === undefined ? [] : siteOf(plan, own);
  };
  const list = async (kind) => {
    const all = [...findings.points.marks.keys()].filter((shape) => findings.points.marks[shape].finding === kind);
    return { kind, sites: (await Promise.all(all.slice(0, MOST_OUTLIERS).map(site))).flat(), count: all.length };
  };
  return scene.layers.plan && findings ? Promise.all(["beyond_optical_reach", "dearest_premise", "longest_run"].map(list)) : [];
}
