// The best cost and the lower bound over time.

import { colour, find } from "./dom.js";
import * as format from "./format.js";

const frame = find("#chart");
const axis = {
  stroke: colour("quiet"),
  font: "11px system-ui, sans-serif",
  ticks: { show: false },
  grid: { stroke: colour("line"), width: 1 },
};
const line = (name) => ({
  stroke: colour(name),
  width: 2,
  paths: uPlot.paths.stepped({ align: 1 }),
  points: { show: true, size: 7, fill: colour(name), filter: (chart) => [chart.data[0].length - 1] },
});
const widest = (labels) => Math.max(0, ...(labels ?? []).map((label) => label.length));

const chart = new uPlot(
  {
    width: 0,
    height: 0,
    legend: { show: false },
    cursor: { show: false },
    scales: { x: { time: false, range: (_, first, last) => [0, last || 1] } },
    axes: [
      {
        ...axis,
        size: 22,
        incrs: timeSteps(),
        values: (_, ticks) => ticks.map((seconds) => format.duration(seconds)),
      },
      { ...axis, size: (_, labels) => 10 + 7 * widest(labels) },
    ],
    series: [{}, line("accent"), line("bound")],
    bands: [{ series: [1, 2], fill: colour("wash") }],
  },
  [[], [], []],
  frame,
);

function timeSteps() {
  const steps = (unit, ...amounts) => amounts.map((amount) => unit * amount);
  return [
    ...steps(1, 0.1, 0.5, 1, 2, 5, 10, 30),
    ...steps(60, 1, 2, 5, 10, 30),
    ...steps(3600, 1, 2, 6, 12, 24, 168, 1680),
  ];
}

new ResizeObserver(() => chart.setSize({ width: frame.clientWidth, height: frame.clientHeight })).observe(
  frame,
);

/** The first rough figures would flatten all that came after, so they are left out. */
export function showTimeline(moments) {
  find("#history").hidden = moments.length < 2;
  const last = moments.at(-1);
  const isRough = (moment, key) => moment.seconds < last.seconds / 20 || moment[key] <= last[key] / 2;
  const series = (key) => moments.map((moment) => (isRough(moment, key) ? null : Number(moment[key])));
  chart.setData([moments.map((moment) => moment.seconds), series("cost"), series("lower_bound")]);
}
