// The heading, key figures and charts of one run. Shared by the dashboard and the report.

function computeSavedWatts(run) {
  return run.baseline_peak_watts === null ? null : run.baseline_peak_watts - run.peak_watts;
}

function formatSavedShare(run) {
  return formatPercent(computeSavedWatts(run) / Math.abs(run.baseline_peak_watts));
}

function describeTiming(run, latest, nowMillis) {
  if (run.state === "final") {
    const detail = `round ${latest.round}, iteration ${latest.iteration}`;
    return ["Time to last round", formatDuration(latest.elapsed_ms), detail];
  }
  if (run.state === "abandoned") return ["Abandoned", "No result", "by a restore; repeat the run"];
  const remainingMillis = Date.parse(run.cutoff) - nowMillis;
  const remaining = remainingMillis > 0 ? formatDuration(remainingMillis) : "Overdue";
  return ["Time to cutoff", remaining, formatTime(run.cutoff, run.time_zone)];
}

function describeViolations(violations) {
  const distances = violations.map((slot) => Math.abs(slot.total_watts - slot.limit_watts));
  const detail = `by up to ${formatPower(Math.max(...distances))}`;
  return ["Limits not met", `${violations.length} slots`, detail];
}

function listTiles(run, latest, nowMillis) {
  const pending = "available from round 0";
  const coverage = `bound covers ${formatNumber(latest?.lower_bound_agent_count)} homes`;
  const moved = latest ? ` · ${formatNumber(latest.moved_count)} moved` : "";
  return [
    ["Peak", formatPower(run.peak_watts),
      latest ? `${formatPower(run.baseline_peak_watts)} before` : pending],
    ["Peak saved", formatPower(computeSavedWatts(run)),
      latest ? `${formatSavedShare(run)} of the peak before` : pending],
    ["Certified gap", formatPercent(run.certified_gap, 2),
      run.certified_gap === null ? "no lower bound" : coverage],
    ["Homes joined", formatNumber(run.joined_count), `of ${formatNumber(run.agent_count)}${moved}`],
    describeTiming(run, latest, nowMillis),
    ...(run.limit_violations.length > 0 ? [describeViolations(run.limit_violations)] : []),
  ];
}

function createTile([label, value, detail]) {
  return createElement("section", { className: "card" },
    createElement("h2", {}, label),
    createElement("strong", {}, value),
    createElement("p", {}, detail));
}

/** Renders `run` with its committed `rounds`, oldest first, which end at `run.latest_round`. */
function renderRun(run, rounds, nowMillis) {
  const latest = rounds.at(-1);
  document.title = `Treeplan ${run.id}`;
  updateChildren("title", [formatTime(run.day_start, run.time_zone, { dateStyle: "full" })]);
  updateChildren("subtitle", [`Run ${run.id} · minimizes ${run.cost} · ${run.time_zone}`]);
  updateChildren("state", [run.state]);
  getElement("state").className = `badge ${run.state}`;
  updateChildren("tiles", listTiles(run, latest, nowMillis).map(createTile));
  getElement("charts").hidden = !latest;
  if (latest) {
    drawLoadChart(run, rounds[0], latest);
    drawConvergenceChart(run, rounds);
  }
}
