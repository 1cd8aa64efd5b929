// The heading, key figures and charts of one run. Shared by the dashboard and the report.

const PENDING = "available from round 0";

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

function describeViolations(violations, display) {
  const distances = violations.map((slot) => Math.abs(slot.total_watts - slot.limit_watts));
  const detail = `by up to ${display.formatPower(Math.max(...distances))}`;
  return ["Limits not met", formatCount(violations.length, "slot"), detail, "problem"];
}

function describeNodes(nodes) {
  const violatedCount = nodes.filter((node) => node.violations.length > 0).length;
  const detail = `of ${formatCount(nodes.length, "enforced node")}`;
  return violatedCount > 0
    ? ["Over a limit", formatNumber(violatedCount), detail, "problem"]
    : ["Within limits", formatNumber(nodes.length), detail];
}

function describeQuality(run, rounds, { gap, baseline = rounds[0] }) {
  const latest = rounds.at(-1);
  if (run.cost !== "peak") {
    const detail = latest ? `${formatQuantity(baseline.global_cost)} before` : PENDING;
    return [`Cost (${run.cost})`, formatQuantity(latest?.global_cost), detail];
  }
  return run.lower_bound_watts === null
    ? [gap.label, MISSING, "no lower bound"]
    : [gap.label, gap.text, `bound covers ${formatCount(latest.lower_bound_agent_count, "home")}`];
}

function listTiles(run, rounds, display) {
  const latest = rounds.at(-1);
  const moved = latest ? ` · ${formatNumber(latest.moved_count)} moved` : "";
  return [
    ["Peak", display.formatPower(run.peak_watts),
      latest ? `${display.formatPower(run.baseline_peak_watts)} before` : PENDING],
    ["Peak saved", display.formatPower(computeSavedWatts(run)),
      latest ? `${formatSavedShare(run)} of the peak before` : PENDING],
    describeQuality(run, rounds, display),
    ["Homes joined", formatNumber(run.joined_count), `of ${formatNumber(run.agent_count)}${moved}`,
      latest && run.joined_count === 0 ? "problem" : ""],
    describeTiming(run, latest, display.nowMillis),
    ...(run.limit_violations.length > 0 ? [describeViolations(run.limit_violations, display)] : []),
    ...(run.nodes.length > 0 && latest ? [describeNodes(run.nodes)] : []),
  ];
}

function createTile([label, value, detail, className = ""]) {
  return createElement("section", { className: `card ${className}` },
    createElement("h2", {}, label),
    createElement("strong", {}, value),
    createElement("p", {}, detail));
}

function createRunBadges({ state, replaced_by: replacement, warnings = [] }) {
  if (replacement) return [createBadge("replaced")];
  const text = formatCount(warnings.length, "warning");
  const warningBadge = createElement("span", { className: "badge warning" }, text);
  return [createBadge(state), " ", warnings.length > 0 ? warningBadge : ""];
}

function renderTiles(run, rounds, display) {
  updateChildren("tiles", listTiles(run, rounds, display).map(createTile));
}

/**
 * Renders `run` with its committed `rounds`, oldest first, which end at `run.latest_round`.
 * `display` has the labels and units, in which the dashboard and the report differ.
 */
function renderRun(run, rounds, display) {
  const latest = rounds.at(-1);
  document.title = `Treeplan: ${display.title}`;
  updateChildren("title", [display.title]);
  updateChildren("subtitle", [display.subtitle]);
  updateChildren("state", createRunBadges(run));
  renderTiles(run, rounds, display);
  getElement("charts").hidden = !latest;
  if (latest) {
    drawLoadChart(run, display.baseline ?? rounds[0], latest, display);
    drawConvergenceChart(run, rounds, display);
  }
  renderGrid(run, rounds[0], latest, display);
}
