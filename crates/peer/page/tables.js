// A job's bill of materials, or what it changes from another job.

import { element, find, write } from "./dom.js";
import { count, number } from "./format.js";

const metres = (value) => (value == null ? "" : number(Math.round(value)));

/** Its last row is the total. */
function showTable(headings, rows, remark) {
  const line = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  find("#bill table").replaceChildren(line("th", headings), ...rows.map((cells) => line("td", cells)));
  write(find("#bill p"), remark);
  find("#bill").hidden = rows.length === 0;
}

export function showBill(bill) {
  const name = (item) => (item.status === "existing" ? `${item.class} (existing)` : item.class);
  const rows = bill.map((item) => [name(item), metres(item.metres), number(item.cost)]);
  showTable(["Class", "Metres", "Cost"], rows, "");
}

export function showChanges({ table, added_sites, dropped_sites }) {
  const signed = (change) => (change.startsWith("-") ? `−${number(change.slice(1))}` : `+${number(change)}`);
  const rows = table.map((row) => [
    row.class,
    metres(row.added_metres),
    metres(row.dropped_metres),
    signed(row.cost_change),
  ]);
  const remark = `${count(added_sites.length, "site")} added, ${number(dropped_sites.length)} dropped.`;
  showTable(["Class", "Added m", "Dropped m", "Cost"], rows, remark);
}
