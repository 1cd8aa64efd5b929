// The dashboard's warnings and tables.

function renderRows(id, rows) {
  const headers = getElement(id).closest("table").tHead?.rows[0].cells;
  const createCell = (content, column) => {
    const cell = createElement("td", {}, content);
    // A narrow viewport shows this label in the cell, and hides the header row.
    if (headers) cell.dataset.label = headers[column].textContent;
    return cell;
  };
  updateChildren(id, rows.map((row) => createElement("tr", {}, ...row.map(createCell))));
}

function renderHealth(run) {
  const tree = run.tree;
  const endedAt = run.finalized_at && formatTime(run.finalized_at, run.time_zone);
  updateChildren("homes-title", [endedAt ? `Homes on ${endedAt}` : "Homes"]);
  updateChildren("home-list-title", [`Homes in this run${endedAt ? `, as it ended on ${endedAt}` : ""}`]);
  renderRows("homes", run.state === "discarded" ? [["This run has counted none"]] : [
    ["Joined", formatNumber(run.joined_count)],
    ["Joined, but offline", formatNumber(tree.offline_count)],
    ["Waiting", formatNumber(run.offset_count)],
    ...(run.revised_count > 0 ? [["Waiting since then", formatNumber(run.revised_count)]] : []),
    ["At the standard profile", formatNumber(run.agent_count - run.joined_count)],
  ]);
  renderRows("tree", tree.root_agent_id === null && tree.cohort_count === 0 ? [["No report from a root"]] : [
    ["Healthy cohorts", `${tree.cohort_count - tree.failed_cohort_count} of ${tree.cohort_count}`],
    ["Root agent", `${tree.root_agent_id ?? MISSING} (epoch ${tree.epoch})`],
    ["Iterations", `${formatNumber(tree.iteration_count)}${tree.converged ? ", converged" : ""}`],
    ["Reply latency", formatDuration(tree.latency_micros / 1000)],
  ]);
}

function renderSchedule({ schedule, next_run: next, time_zone: timeZone, problem }) {
  renderRows("schedule", schedule ? [
    ["Next delivery day", formatTime(next.date, "UTC", { dateStyle: "medium" })],
    ["Opens", formatTime(next.open_at, timeZone)],
    ["Starts", formatTime(next.start_at, timeZone)],
    ["Gate closure", formatTime(next.gate_closure, timeZone)],
    ["Cutoff", formatTime(next.cutoff, timeZone)],
    ...(schedule.amend_every ? [["Amends every", schedule.amend_every.replace("PT", "").toLowerCase().replace("h", " h ").replace("m", " min ").replace("s", " s")]] : []),
    ...(schedule.options?.burden_weight ? [["Burden weight", String(schedule.options.burden_weight)]] : []),
    ...(problem ? [["Cannot open", problem]] : []),
  ] : [["Not set", createElement("code", {}, "treeplan schedule set")]]);
}

function createRunLink(run, selected) {
  return createElement("a", { href: `#${run.id}`, ariaCurrent: run.id === selected.id }, run.id);
}

/** Links the other current runs, so that an amendment does not hide the next day's run. */
function renderCurrentRuns(runs, selected) {
  getElement("current-runs").hidden = runs.every((run) => run.id === selected.id);
  updateChildren("current-runs", ["Current runs", ...runs.map((run) =>
    createElement("span", {}, createRunLink(run, selected), " ", ...createRunBadges(run)))]);
}

function renderHistory(runs, selected, { runLimit, showsRolling }) {
  renderRows("runs", runs.map((run) => [
    createRunLink(run, selected),
    createElement("span", {}, ...createRunBadges(run)),
    run.state === "discarded" ? MISSING : `${formatNumber(run.joined_count)} of ${formatNumber(run.agent_count)}`,
    formatPower(run.peak_before_watts),
    formatPower(run.peak_watts),
    formatSavedShare(run.peak_before_watts, run.peak_watts),
    formatPercent(run.certified_gap, 2),
    run.opened_by ?? MISSING,
  ]));
  getElement("rolling-runs").hidden = !runs.some((run) => run.rolling);
  updateChildren("rolling-runs", [`${showsRolling ? "Hide" : "Show"} replaced rolling amendments`]);
  getElement("more-runs").hidden = runs.length < runLimit;
}

function renderReplicas(replicas) {
  renderRows("replicas", replicas.map(({ url, state }) =>
    [createElement("a", { href: url }, new URL(url).host), createBadge(state)]));
}

function renderVersions(versions) {
  const describeCounts = (version) => ["replica", "gateway", "host"]
    .filter((kind) => version[`${kind}_count`] > 0)
    .map((kind) => formatCount(version[`${kind}_count`], kind))
    .join(", ");
  renderRows("versions", versions.map((version) => [
    version.version,
    createElement("span", {}, describeCounts(version), " ",
      version.compatible ? "" : createBadge("incompatible")),
  ]));
}

function createWarning({ message, next_step: nextStep, agent_status: status }) {
  const button = createElement("button", { className: "secondary", value: status }, "Show homes");
  button.dataset.action = "showHomes";
  const text = createElement("p", {}, createElement("strong", {}, message), " ", nextStep);
  return createElement("li", {}, text, status ? button : "");
}

function renderWarnings({ overview, replicaWarnings }) {
  const problem = overview?.schedule.problem;
  const scheduleWarning = {
    message: `The scheduled run cannot open: ${problem}.`,
    next_step: "Remove that cause, or change the settings with 'treeplan schedule set'.",
  };
  const clusterWarnings = [...replicaWarnings, ...(problem ? [scheduleWarning] : [])];
  updateChildren("cluster-warnings", clusterWarnings.map(createWarning));
  updateChildren("run-warnings", overview?.run?.warnings.map(createWarning) ?? []);
  getElement("run-warnings").classList.toggle("ended", overview?.run?.state === "final");
}
