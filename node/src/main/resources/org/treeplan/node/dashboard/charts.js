// The load and convergence charts, drawn with uPlot.

const CHART_HEIGHT = 300;
const COLORS = { before: "#c2703d", after: "#0f766e", bound: "#64748b", grid: "#eef1f5" };
const AXIS = {
  stroke: "#5b6779",
  font: `12px ${getComputedStyle(document.body).fontFamily}`,
  grid: { stroke: COLORS.grid, width: 1 },
  ticks: { show: false },
  size: 30,
};
const BOUND_STYLE = { label: "Lower bound", stroke: COLORS.bound, dash: [5, 5], width: 1 };
const charts = new Map();

function getChartSize(id) {
  return { width: getElement(id).clientWidth, height: CHART_HEIGHT };
}

/** Updates the chart in place while `key` stays the same, which keeps its hidden series. */
function drawChart(id, key, { x, series, formatValue }) {
  const data = [x.values, ...series.map((line) => line.points)];
  const existing = charts.get(id);
  if (existing?.key === key) {
    existing.plot.setData(data);
    return;
  }
  existing?.plot.destroy();
  const options = {
    ...getChartSize(id),
    cursor: { y: false, drag: { x: false } },
    scales: { x: { time: false, range: (_, min, max) => [min, Math.max(max, min + 1)] } },
    axes: [
      { ...AXIS, incrs: x.increments, space: 60, values: (_, ticks) => ticks.map(x.format) },
      { ...AXIS, size: 72, values: (_, ticks) => ticks.map(formatValue) },
    ],
    series: [
      { label: x.label, value: (_, value) => (value === null ? "" : x.format(value)) },
      ...series.map((line) => ({
        width: 2,
        ...line,
        points: { show: (plot) => plot.data[0].length === 1 },
        value: (_, value) => (value === null ? "" : formatValue(value)),
      })),
    ],
  };
  charts.set(id, { key, plot: new uPlot(options, data, getElement(id)) });
  chartResizer.observe(getElement(id));
}

function drawLoadChart(run, first, latest) {
  // A step covers its whole slot, so the last value is repeated at the end of the day.
  const extendToDayEnd = (watts) => [...watts, watts.at(-1)];
  const after = extendToDayEnd(latest.total_watts);
  const paths = uPlot.paths.stepped({ align: 1 });
  const getSlotStart = (slot) => Date.parse(run.day_start) + slot * run.slot_seconds * 1000;
  drawChart("load-chart", run.id, {
    x: {
      label: "Time",
      values: after.map((_, slot) => slot),
      increments: [1, 2, 4, 8, 12, 24, 48, 120, 240, 480],
      format: (slot) => formatTime(getSlotStart(slot), run.time_zone, { timeStyle: "short" }),
    },
    series: [
      { label: "Before", points: extendToDayEnd(first.total_watts), stroke: COLORS.before, paths },
      { label: "After", points: after, stroke: COLORS.after, fill: `${COLORS.after}14`, paths },
      { ...BOUND_STYLE, points: after.map(() => latest.lower_bound_watts) },
    ],
    formatValue: formatPower,
  });
}

function drawConvergenceChart(run, rounds) {
  const isPeak = run.cost === "peak";
  const costs = rounds.map((round) => (isPeak ? round.peak_watts : Number(round.cost.at(-2))));
  const bound = { ...BOUND_STYLE, points: rounds.map((round) => round.lower_bound_watts) };
  drawChart("convergence-chart", run.id, {
    x: {
      label: "Round",
      values: rounds.map((round) => round.round),
      increments: [1, 10, 100, 1000, 10000].flatMap((power) => [power, 2 * power, 5 * power]),
      format: String,
    },
    series: [
      { label: isPeak ? "Peak" : `Cost (${run.cost})`, points: costs, stroke: COLORS.after },
      ...(isPeak ? [bound] : []),
    ],
    formatValue: isPeak ? formatPower : (cost) => cost.toExponential(2),
  });
}

const chartResizer = new ResizeObserver(() => {
  charts.forEach((chart, id) => chart.plot.setSize(getChartSize(id)));
});
