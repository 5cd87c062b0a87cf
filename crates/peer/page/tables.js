// A job's bill of materials, or what it changes from another job.

import { element, find, write } from "./dom.js";
import { count, money, number, signed } from "./format.js";

/** Beside the map there is room for so many. A region may have thousands of exchanges or phases. */
const MOST_ROWS = 60;
const LEDGER = {
  class: "Class",
  status: "Status",
  structure: "Structure",
  tariff_row: "Tariff row",
  metres: "Metres",
  count: "Count",
  rate: "× Rate",
  rounding: "+ Rounding",
  cost: "= Spent",
  sites: "Sites",
  premises: "Premises",
  revenue: "Revenue",
  equipment: "Equipment",
  outlay: "Outlay",
  passed: "Passed",
  connected: "Connected",
  income: "Income",
  margin: "Margin",
  payback_years: "Years to pay back",
  subsidy: "Subsidy",
};

const metres = (value) => (value == null ? "" : number(Math.round(value)));

/** Each row's first cell is its class. What follows the total is no part of it. */
function showTable(headings, rows, remark) {
  const line = (tag, cells) =>
    element("tr", { className: cells[0] === "total" ? "total" : "" }, ...cells.map((cell) => element(tag, {}, cell)));
  const most = Math.max(MOST_ROWS, rows.findLastIndex(([name]) => name === "total") + 3);
  const listed = rows.length > most ? [...rows.slice(0, most), [`and ${number(rows.length - most)} more`]] : rows;
  find("#bill table").replaceChildren(line("th", headings), ...listed.map((cells) => line("td", cells)));
  write(find("#bill p"), remark);
  find("#bill").hidden = rows.length === 0;
}

/** Every column that the bill has, so that each row can be worked out by hand. */
function showLedger(bill) {
  const keys = Object.keys(LEDGER).filter((key) => bill.some((item) => item[key] != null));
  const writer = (key) => {
    if (["class", "status", "structure"].includes(key)) return String;
    const amount = money(bill.map((item) => item[key]));
    return ["rounding", "margin"].includes(key) ? (value) => signed(value, amount) : amount;
  };
  const writers = keys.map(writer);
  const cells = (item) => keys.map((key, at) => element("td", {}, item[key] == null ? "" : writers[at](item[key])));
  const rows = bill.map((item) => element("tr", { className: item.class === "total" ? "total" : "" }, ...cells(item)));
  find("#ledger table").replaceChildren(element("tr", {}, ...keys.map((key) => element("th", {}, LEDGER[key]))), ...rows);
}

export function showBill(bill) {
  find("#show-ledger").hidden = false;
  find("#show-ledger").onclick = () => {
    showLedger(bill);
    find("#ledger").showModal();
  };
  if (find("#ledger").open) showLedger(bill);
  const hasTwin = (item) =>
    bill.some(
      (other) => other !== item && ["class", "status", "structure"].every((key) => other[key] === item[key]),
    );
  const name = (item) => {
    const rate = item.rate != null && hasTwin(item) && `at ${item.rate}`;
    const marks = [item.status === "existing" && "existing", item.structure, rate].filter(Boolean);
    return marks.length ? `${item.class} (${marks.join(", ")})` : item.class;
  };
  const spent = bill.filter((item) => item.cost != null);
  const takings = bill.filter((item) => item.revenue != null);
  const amount = money(bill.flatMap((item) => [item.cost, item.revenue]));
  const words = takings.map((item) => `${item.class}: ${amount(item.revenue)}, at ${count(item.sites, "site")}`);
  const { outlay, margin, payback_years, subsidy } = bill.find((item) => item.class === "total") ?? {};
  const figures = [
    outlay != null && `with equipment: ${amount(outlay)}`,
    margin != null && `margin: ${signed(margin, amount)}`,
    payback_years != null && `years to pay back: ${number(payback_years)}`,
    subsidy > 0 && `subsidy to close the gap: ${amount(subsidy)}`,
  ];
  words.push(...figures.filter(Boolean));
  const rows = spent.map((item) => [name(item), metres(item.metres), amount(item.cost)]);
  showTable(["Class", "Metres", "Spent"], rows, words.join("\n"));
  write(find("#difference"), "");
}

export function showChanges({ table, added_sites, dropped_sites, difference }) {
  find("#show-ledger").hidden = true;
  find("#ledger").close();
  const amount = money(table.map((row) => row.cost_change));
  const rows = table.filter((row) => difference.same_revenues || row.class !== "revenue forgone").map((row) => [
    row.class,
    ...[row.added_metres, row.dropped_metres].map((value) => (row.class === "revenue forgone" ? "" : metres(value))),
    signed(row.cost_change, amount),
  ]);
  const remark = `${count(added_sites.length, "site")} added, ${number(dropped_sites.length)} dropped.`;
  showTable(["Class", "Added m", "Dropped m", "Cost"], rows, remark);
  const { cost_change, least, most, spent_change, margin_change, same_revenues, proved, doubt } = difference;
  const change = (value) => signed(value, money([cost_change, least, most, spent_change, margin_change]));
  const range = same_revenues && least != null && most != null ? `. The optima differ by ${change(least)} to ${change(most)}` : "";
  const hedge = doubt ? `unproved: ${doubt}` : `unproved${range}`;
  // With other revenues, a lower cost may only forgo less.
  const parts = [
    margin_change != null && `${change(spent_change)} in spend, ${change(margin_change)} in margin`,
    cost_change != null && same_revenues && `${change(cost_change)} in cost`,
  ].filter(Boolean);
  // So a site that is lost does not pass for a saving.
  const loss = dropped_sites.length > 0 ? `${count(dropped_sites.length, "site")} no longer served: ` : "";
  write(find("#difference"), parts.length ? `${loss}${parts.join(", ")}, ${proved ? "proved" : hedge}.` : "");
}
