// The load and convergence charts, drawn with uPlot.

const CHART_HEIGHT = 300;
const COLORS = {
  before: "#c2703d", after: "#0f766e", amended: "#1d48b0", bound: "#64748b", limit: "#86198f", grid: "#eef1f5",
};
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
  const { clientWidth, dataset } = getElement(id);
  return { width: clientWidth, height: Number(dataset.height ?? CHART_HEIGHT) };
}

function computeAxisWidth(_plot, labels) {
  return 12 + 7.5 * Math.max(4, ...(labels ?? []).map((label) => label.length));
}

/** Updates the chart in place while `key` stays the same, which keeps its hidden series. */
function drawChart(id, key, { x, series, formatValue, hooks = {} }) {
  const data = [x.values, ...series.map((line) => line.points)];
  const existing = charts.get(id);
  if (existing && existing.key === key) {
    existing.plot.setData(data);
    return;
  }
  existing?.plot.destroy();
  const options = {
    ...getChartSize(id),
    hooks,
    cursor: {
      y: false,
      drag: { x: false },
      dataIdx: (_plot, _series, nearest, position) => x.findIndex?.(position) ?? nearest,
    },
    scales: { x: { time: false, range: (_, min, max) => [min, Math.max(max, min + 1)] } },
    axes: [
      { ...AXIS, incrs: x.increments, space: 60, values: (_, ticks) => ticks.map(x.format) },
      { ...AXIS, size: computeAxisWidth, values: (_, ticks) => ticks.map(formatValue) },
    ],
    series: [
      { label: x.label, value: (_, value) => (value === null ? "" : x.format(value)) },
      ...series.map((line) => ({
        width: 2,
        ...line,
        points: { show: (plot) => line.hasMarkers || plot.data[0].length === 1 },
        value: (_, value) => (value === null ? "" : formatValue(value)),
      })),
    ],
  };
  charts.set(id, { key, plot: new uPlot(options, data, getElement(id)) });
  chartResizer.observe(getElement(id));
}

function destroyCharts() {
  chartResizer.disconnect();
  charts.forEach((chart) => chart.plot.destroy());
  charts.clear();
}

/** Returns the series of a limit: a line across each slot that has one. */
function createLimitSeries(label, watts) {
  const paths = (plot, seriesIndex) => {
    const stroke = new Path2D();
    plot.data[seriesIndex].forEach((limit, slot) => {
      if (limit === null) return;
      const y = plot.valToPos(limit, "y", true);
      stroke.moveTo(plot.valToPos(slot, "x", true), y);
      stroke.lineTo(plot.valToPos(slot + 1, "x", true), y);
    });
    return { stroke };
  };
  return { label, points: [...watts, null], stroke: COLORS.limit, paths };
}

/** A step covers its whole slot, so the last value is repeated at the end of the day. */
function extendToDayEnd(values) {
  return [...values, values.at(-1)];
}

function createSlotAxis(slotCount, { slotLabel, formatSlot }) {
  return {
    label: slotLabel,
    values: Array.from({ length: slotCount + 1 }, (_, slot) => slot),
    increments: [1, 2, 4, 8, 12, 24, 48, 120, 240, 480],
    format: formatSlot,
    findIndex: (position) => Math.max(0, Math.min(Math.floor(position), slotCount - 1)),
  };
}

/** Shades and labels the first `slotCount` slots of `plot`. */
function drawFrozenSlots(plot, slotCount) {
  const { ctx: context, bbox: { left, top, height } } = plot;
  const width = plot.valToPos(slotCount, "x", true) - left;
  context.save();
  context.fillStyle = `${COLORS.bound}22`;
  context.fillRect(left, top, width, height);
  Object.assign(context, { fillStyle: AXIS.stroke, font: plot.axes[0].font[0], textAlign: "left", textBaseline: "top" });
  context.fillText(" Frozen", left, top + 4, width);
  context.restore();
}

/** Draws two curves with one value per slot, and `otherSeries`. */
function drawSlotChart(id, key, curves, display, otherSeries) {
  const after = extendToDayEnd(curves.after);
  const paths = uPlot.paths.stepped({ align: 1 });
  drawChart(id, key, {
    x: createSlotAxis(curves.after.length, display),
    series: [
      { label: "Before", points: extendToDayEnd(curves.before), stroke: COLORS.before, paths },
      { label: "After", points: after, stroke: COLORS.after, fill: `${COLORS.after}14`, paths },
      ...otherSeries,
    ],
    formatValue: display.formatPower,
    hooks: curves.frozenSlotCount > 0 ? { drawAxes: [(plot) => drawFrozenSlots(plot, curves.frozenSlotCount)] } : {},
  });
}

/** The bound holds only for totals that meet the limits, so it says nothing about a run that misses one. */
function hasApplicableBound(run) {
  return run.cost === "peak" && run.limit_violations.length === 0 && run.nodes.every((node) => !node.exceeded);
}

/** Returns the watts of a round, a baseline or a node, on the delivery day and after midnight. */
function listSlotWatts({ total_watts: day, lookahead_watts: lookahead = [] }) {
  return [...day, ...lookahead];
}

function drawLoadChart(run, latest, display) {
  const frozenSlotCount = run.frozen_slot_count;
  const curves = { before: listSlotWatts(display.baseline), after: listSlotWatts(latest), frozenSlotCount };
  const points = Array(curves.after.length + 1).fill(latest.lower_bound_watts).fill(null, 0, frozenSlotCount);
  const createAmendedSeries = (round) => ({
    label: `Run ${round.run}`,
    points: extendToDayEnd(listSlotWatts(round)),
    stroke: COLORS.amended,
    width: 1,
    dash: [3, 3],
    paths: uPlot.paths.stepped({ align: 1 }),
  });
  const limits = [["Upper limit", run.upper_limit_watts], ["Lower limit", run.lower_limit_watts]];
  drawSlotChart("load-chart", run.id + hasApplicableBound(run), curves, display, [
    ...(display.amendedRound ? [createAmendedSeries(display.amendedRound)] : []),
    ...(hasApplicableBound(run) ? [{ ...BOUND_STYLE, points }] : []),
    ...limits.filter(([, watts]) => watts.length > 0).map((limit) => createLimitSeries(...limit)),
  ]);
}

function drawConvergenceChart(run, rounds, display) {
  const isPeak = run.cost === "peak";
  // uPlot finds no ticks for very large or small values, so costs are drawn near 1.
  const scale = 10 ** Math.floor(Math.log10(Math.abs(rounds[0].global_cost) || 1));
  const costs = rounds.map((round) => (isPeak ? round.peak_watts : round.global_cost / scale));
  const bound = { ...BOUND_STYLE, points: rounds.map((round) => round.lower_bound_watts) };
  drawChart("convergence-chart", run.id + hasApplicableBound(run), {
    x: {
      label: "Round",
      values: rounds.map((round) => round.round),
      increments: [1, 10, 100, 1000, 10000].flatMap((power) => [power, 2 * power, 5 * power]),
      format: String,
    },
    series: [
      { label: isPeak ? "Peak" : `Cost (${run.cost})`, points: costs, stroke: COLORS.after },
      ...(hasApplicableBound(run) ? [bound] : []),
    ],
    formatValue: isPeak ? display.formatPower : (cost) => formatQuantity(cost * scale),
  });
}

function drawSavingsChart({ from, days }) {
  const daysByNumber = new Map(days.map((day) => [new Date(day.date).getUTCDate(), day]));
  const numbers = Array.from({ length: Math.max(...daysByNumber.keys()) }, (_, index) => index + 1);
  const createSeries = (label, field, stroke) => {
    const points = numbers.map((number) => daysByNumber.get(number)?.[field] ?? null);
    return { label, points, stroke, hasMarkers: true };
  };
  drawChart("savings-chart", from, {
    x: {
      label: "Day",
      values: numbers,
      increments: [1, 2, 5, 10],
      format: (day) => `${day} ${formatTime(from, "UTC", { month: "short" })}`,
    },
    series: [
      createSeries("Peak before", "baseline_peak_watts", COLORS.before),
      createSeries("Peak after", "peak_watts", COLORS.after),
    ],
    formatValue: formatPower,
  });
}

/** Draws the `[label, watts]` of a baseline, a plan and a meter. Curves and values may be null. */
function drawMeterChart(id, key, formatSlot, curves) {
  const styles = [{ stroke: COLORS.before, width: 1 }, { stroke: COLORS.after }, { stroke: COLORS.amended }];
  const paths = uPlot.paths.stepped({ align: 1, alignGaps: 1 });
  drawChart(id, key, {
    x: createSlotAxis(curves.at(-1)[1].length, { slotLabel: "Time", formatSlot }),
    series: curves.flatMap(([label, watts], index) => (watts ? [{ label, points: extendToDayEnd(watts), paths, ...styles[index] }] : [])),
    formatValue: formatPower,
  });
}

const chartResizer = new ResizeObserver(() => {
  charts.forEach((chart, id) => chart.plot.setSize(getChartSize(id)));
});
