// How a plan's cables, sites and findings are coloured, and told in words.

import { amount, count, number, roughly } from "./format.js";

/** Each look's words in the key, in the order of drawing. Its colour is the style sheet's of the same name. */
export const LOOKS = {
  road: null,
  cable: null,
  site: null,
  junction: null,
  finding: "Finding",
  unserved: "Not served",
  unpriced: "Not served",
  served: null,
  cabinet: "Cabinet",
  exchange: "Exchange",
  existing: "Existing cable",
  kept: "Kept",
  dropped: "Dropped",
  added: "Added",
  new: "New cable",
};

const SITE_STATUSES = {
  does_not_pay: "not served, as it does not pay",
  too_far: "not served",
  left_out: "left out",
};

export function look({ kind, change, status, serve, served, source }) {
  if (!kind) return "finding";
  if (kind === "cable") return change ?? status ?? "new";
  if (change && change !== "kept") return change;
  if (kind === "cabinet") return "cabinet";
  if (source === true && status !== "does_not_pay") return "exchange";
  if (kind === "town") return !serve ? "junction" : status in SITE_STATUSES ? "unserved" : "served";
  return served ? "served" : "unserved";
}

/** An attribute may be any JSON, and an object may have no way to become text. */
function asTexts(properties) {
  const asText = ([name, value]) => [name, value && typeof value === "object" ? JSON.stringify(value) : value];
  return Object.fromEntries(Object.entries(properties).map(asText));
}

export const costPerPremise = ({ cost_share, premises, source }) =>
  cost_share != null && premises > 0 && source !== true ? cost_share / premises : null;

export function describe(properties) {
  const facts = asTexts(properties);
  const join = (...parts) => parts.filter(Boolean).join(", ");
  if (!facts.kind) return `${facts.feature}: ${facts.detail}`;
  if (facts.kind === "cabinet") return `${facts.cabinet}: ${facts.model}, for ${count(facts.premises, "premise")}`;
  if (facts.kind !== "cable") {
    const revenue = facts.revenue != null && `revenue ${amount(facts.revenue)}`;
    return join(facts.name, facts.site && facts.site !== facts.name && `id ${facts.site}`, facts.source === true && "exchange", facts.change, SITE_STATUSES[facts.status], facts.too_far && "too far", revenue);
  }
  const where = facts.class ? join(facts.name, facts.class, facts.crosses && `across a ${facts.crosses}`) : `${facts.from_name} to ${facts.to_name}`;
  const length = facts.metres != null ? `${number(facts.metres)} m` : facts.km != null && `${facts.km} km`;
  return `${where}: ${join(facts.change, (facts.class || facts.status === "existing") && facts.status, length, `cost ${amount(facts.cost)}`)}`;
}

/** All that the plan says of a site or a cable: a title, and rows of a name and a value. */
export function figures(properties) {
  const facts = asTexts(properties);
  const metres = (value) => `${number(value)} m`;
  const row = (name, value, write = String) => (value == null || value === false ? [] : [[name, write(value)]]);
  if (!facts.kind) return { title: describe(facts), rows: [] };
  const shared = [row("Exchange", facts.source !== true && facts.exchange), row("Phase", facts.phase), row("Change", facts.change)];
  if (facts.kind === "cabinet") {
    const rows = [row("Model", facts.model), row("Premises", facts.premises, number), row("Cost", facts.cost, amount)];
    return { title: facts.cabinet, rows: [...rows, ...shared].flat() };
  }
  if (facts.kind === "cable") {
    const rows = [
      row("Status", facts.status),
      row("Length", facts.metres, metres),
      row("Length", !facts.class && facts.km, (km) => `${number(km)} km`),
      row("Rate a metre", facts.rate, amount),
      row("Cost", facts.cost, amount),
      row("Premises beyond", facts.premises_beyond, number),
      row("Fibres", facts.cable_size && `${number(facts.fibres)} of ${number(facts.cable_size)}`),
      row("Feeder fibres", facts.feeder_fibres || null, number),
      row("Private way", facts.private_way, () => "yes"),
      row("Dark if it is cut", facts.premises_dark, number),
      row("Runs from", facts.class && facts.from != null ? `${facts.from} to ${facts.to}` : null),
      row("Crosses", facts.crosses),
    ];
    const title = facts.class ? [facts.name, facts.class].filter(Boolean).join(", ") : `${facts.from_name} to ${facts.to_name}`;
    return { title, rows: [...rows, ...shared].flat() };
  }
  const id = facts.kind === "site" ? facts.site : facts.town;
  const rows = [
    row("Id", !!facts.name && facts.name !== id && id),
    row("Status", facts.source === true ? (facts.status === "does_not_pay" ? "exchange, not opened" : "exchange") : (SITE_STATUSES[facts.status] ?? facts.status)),
    row("Served before", facts.was_served, () => "yes"),
    row("Premises", facts.premises, number),
    row("Cost per premise", costPerPremise(facts), roughly),
    row("Share of the cost", facts.cost_share, amount),
    row("Of that, to connect", facts.connection_cost, amount),
    row("Cost to open", facts.opening_cost, amount),
    row("Capacity", facts.capacity),
    row("Cabinet", facts.cabinet),
    row("Revenue", facts.revenue, amount),
    row("Route", facts.route_metres, metres),
    row("Too far", facts.too_far, () => "yes"),
    row("Protected", facts.protect, () => (facts.exposed ? "up to the only way in" : "yes")),
    row("Second route", facts.second_route_metres, metres),
  ];
  return { title: facts.name || id, rows: [...rows, ...shared].flat() };
}

export function summarise({ tally: { cables, sites, towns, served }, geographic, cost, bill, source }) {
  const wanted = sites ? count(sites, "site") : count(towns, geographic ? "town" : "terminal");
  if (cost == null) return source ? `${wanted}.` : `${wanted}, and no tree.`;
  const mayLeave = sites || served < towns || bill.some((row) => row.revenue != null);
  return `${mayLeave ? `${number(served)} of ${wanted} served` : `${wanted} to serve`}, ${count(cables, "cable")}.`;
}
