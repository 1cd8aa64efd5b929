// The heading, key figures and charts of one run. Shared by the dashboard and the report.

const PENDING = "available from round 0";

function computeSavedWatts(beforeWatts, afterWatts) {
  return beforeWatts === null ? null : beforeWatts - afterWatts;
}

function formatSavedShare(beforeWatts, afterWatts) {
  return formatPercent(computeSavedWatts(beforeWatts, afterWatts) / Math.abs(beforeWatts));
}

/** Returns the suffix of a figure that leaves out the latest plans of `count` homes. */
function describeWaitingHomes(count) {
  return count > 0 ? `, with ${formatCount(count, "home")} waiting` : "";
}

/** Includes the homes that have revised since the run ended. */
function countWaitingHomes(run) {
  return run.offset_count + (run.revised_count ?? 0);
}

/** Returns the suffix of a bound or a proof. */
function describeFixedHomes(fixedCount, waitingCount) {
  const waiting = waitingCount > 0 ? `, ${formatNumber(waitingCount)} of them waiting` : "";
  return fixedCount > 0 ? `, with ${formatCount(fixedCount, "home")} fixed${waiting}` : "";
}

function describeTiming(run, latest, nowMillis) {
  if (run.state === "final") {
    const detail = `round ${latest.round}, iteration ${latest.iteration}`
      + ` · stop reason: ${(run.stop_reason ?? "unknown").replaceAll("_", " ")}`;
    // An amendment commits round 0 with its first result, so its elapsed time omits that search.
    return run.amends
      ? ["Final at", formatClockTime(Date.parse(run.finalized_at), run.time_zone), detail]
      : ["Time to last round", formatDuration(latest.elapsed_ms), detail];
  }
  if (run.warnings.some((warning) => warning.code === "cancelled")) return ["Cancelled", "No result", "the earlier result stays"];
  if (run.state === "abandoned") return ["Abandoned", "No result", "by a restore; repeat the run"];
  const remainingMillis = Date.parse(run.cutoff) - nowMillis;
  const remaining = remainingMillis > 0 ? formatDuration(remainingMillis) : "Overdue";
  return ["Time to cutoff", remaining, formatTime(run.cutoff, run.time_zone)];
}

/** Returns no tile for a run without limits. */
function describeLimits(run, display) {
  const violations = run.limit_violations;
  if (violations.length > 0) {
    const distances = violations.map((slot) => Math.abs(slot.total_watts - slot.limit_watts));
    const proof = run.infeasible_limits.find((limit) => limit.node_id === null);
    const detail = `by up to ${display.formatPower(Math.max(...distances))}`
      + (proof ? `; at least ${display.formatPower(proof.min_shortfall_watts)} is unavoidable` : "")
      + (proof ? describeFixedHomes(proof.fixed_count, proof.waiting_count) : describeWaitingHomes(countWaitingHomes(run)));
    return [["Limits not met", formatCount(violations.length, "slot"), detail, "problem"]];
  }
  const limitedSlots = new Set([run.lower_limit_watts, run.upper_limit_watts]
    .flatMap((limits) => limits.flatMap((watts, slot) => (watts === null || slot < run.frozen_slot_count ? [] : [slot]))));
  return limitedSlots.size === 0
    ? [] : [["Limits met", formatCount(limitedSlots.size, "slot"), `all ${run.frozen_slot_count > 0 ? "unfrozen ones " : ""}that have a limit${describeWaitingHomes(countWaitingHomes(run))}`]];
}

/** The ledger cannot count the homes that changed, because every polled home's token changes. */
function describeAmendedLoad({ amended_load: change, amends }, display) {
  const [reduced, added] = [change.reduced_watt_hours, change.added_watt_hours]
    .map((wattHours) => `${display.formatPower(wattHours)}h`);
  return change.reduced_watt_hours + change.added_watt_hours === 0
    ? ["Moved by the amendment", "Nothing", `against run ${amends}`]
    : ["Moved by the amendment", reduced, `against run ${amends}, with ${added} more in other slots`];
}

function describeNodes({ nodes, unchecked_node_ids: uncheckedIds }) {
  const violatedCount = nodes.filter((node) => node.exceeded).length;
  const unchecked = uncheckedIds.length > 0 ? `; ${formatNumber(uncheckedIds.length)} not checked` : "";
  const topNodes = nodes.filter((node) => node.parent_id === null);
  const waiting = describeWaitingHomes(topNodes.reduce((sum, node) => sum + node.offset_count, 0));
  const detail = `of ${formatCount(nodes.length, "enforced node")}${waiting}${unchecked}`;
  return violatedCount > 0
    ? ["Over a limit", formatNumber(violatedCount), detail, "problem"]
    : ["Within limits", formatNumber(nodes.length), detail];
}

function describeQuality(run, rounds, display) {
  const latest = rounds.at(-1);
  if (run.cost !== "peak") {
    // An amendment leaves its frozen slots out of the cost, so only its own round 0 is comparable.
    const before = formatQuantity(display.baseline?.global_cost ?? rounds[0]?.global_cost);
    const detail = `${before} ${run.amends ? "at the amendment's start" : "before"}`;
    return [`Cost (${run.cost})`, formatQuantity(latest?.global_cost), latest ? detail : PENDING];
  }
  const [label, value] = run.amends
    ? ["Lower bound", display.formatPower(run.lower_bound_watts)] : [display.gap.label, display.gap.text];
  if (!hasApplicableBound(run)) return [label, MISSING, "no lower bound while a limit is not met"];
  if (run.lower_bound_watts === null) return [label, MISSING, "no lower bound"];
  const coveredHomes = formatCount(latest.lower_bound_agent_count, "home");
  const caveat = run.amends ? "; an amendment moves few homes and does not aim for it" : "";
  const fixed = describeFixedHomes(run.lower_bound_fixed_count, run.lower_bound_waiting_count);
  return [label, value, `bound covers ${coveredHomes}${fixed}${caveat}`];
}

/** The saving covers only the delivery day, so a higher peak after it is marked. */
function describeLookahead(run, { baseline, formatPower }) {
  const beforeWatts = Math.max(...baseline.lookahead_watts);
  const isHighest = run.lookahead_peak_watts > run.peak_watts;
  const detail = `${formatPower(beforeWatts)} before optimization${isHighest ? "; above the day's peak" : ""}`;
  const isProblem = run.lookahead_peak_watts > Math.max(beforeWatts, run.peak_before_watts);
  return ["Peak after midnight", formatPower(run.lookahead_peak_watts), detail, isProblem ? "problem" : ""];
}

/** Returns what an amendment means for the run that it amends. */
function listAmendmentNotes({ amends, state, lifted_limit_slots: slots, reduce, dry_run: isDryRun }, { formatSlot, formatPower }) {
  const isUnfinished = ["joining", "optimizing"].includes(state);
  return [
    reduce && `Asked for ${formatPower(reduce.watts)} less${reduce.node_id ? ` at node ${reduce.node_id}` : ""}`
      + ` from ${reduce.from.slice(0, 5)} to ${reduce.to.slice(0, 5)}.`,
    amends && isUnfinished && !isDryRun && `Homes and exports follow run ${amends} until this amendment is final.`,
    slots.length > 0 && !isDryRun && state !== "discarded" && `This run's limits replace those of run ${amends}, which were stricter in `
      + `${formatCount(slots.length, "slot")} between ${formatSlot(slots[0])} and ${formatSlot(slots.at(-1) + 1)}.`,
  ].filter(Boolean);
}

/** A run that has changed nothing has only its root's rounded figures. */
function listAssessmentTiles({ assessment: figures, reduce, dry_run: isDryRun }, { formatPower }) {
  const outcome = [isDryRun ? "Dry run" : "Only if met", "No change", "homes and exports keep the earlier result"];
  if (!figures) return [outcome];
  const unmet = figures.unmet_limits.slice(0, 3).map((limit) =>
    `${limit.node_id ?? "the total"} by about ${formatPower(limit.shortfall_watts)}${limit.infeasible ? " (infeasible)" : ""}`);
  const others = figures.unmet_limits.length > 3 ? ` and ${formatNumber(figures.unmet_limits.length - 3)} more` : "";
  const waiting = describeFixedHomes(figures.fixed_count, figures.waiting_count);
  return [
    outcome,
    figures.meets_limits ? ["Limits", "Can be met", `in all unfrozen slots${waiting}`]
      : ["Limits", "Not met", `${unmet.join(", ") || "by less than 5 kW"}${others}${waiting}`, "problem"],
    ...(reduce ? [["Reduction", formatPower(figures.min_reduction_watts),
      `at least, in every slot; ${formatPower(figures.mean_reduction_watts)} on average`]] : []),
    ["Rebound", formatPower(figures.rebound_watts), "at most, in another slot"],
    ["Peak", formatPower(figures.peak_watts), `${formatPower(figures.peak_before_watts)} before`],
    ["Homes moved", formatNumber(figures.moved_count), "at most"],
  ];
}

function listTiles(run, rounds, display) {
  if (run.state === "discarded") return listAssessmentTiles(run, display);
  const latest = rounds.at(-1);
  const peaks = [run.peak_before_watts, run.peak_watts];
  const hasLookahead = run.lookahead_peak_watts !== null;
  const moved = latest ? ` · ${formatNumber(latest.moved_count)} off their default plan` : "";
  return [
    ["Peak", display.formatPower(run.peak_watts),
      latest ? `${display.formatPower(run.peak_before_watts)} before optimization` : PENDING],
    ["Peak saved", display.formatPower(computeSavedWatts(...peaks)),
      latest ? `${formatSavedShare(...peaks)} of the peak before optimization${hasLookahead ? ", until midnight" : ""}` : PENDING],
    ...(hasLookahead ? [describeLookahead(run, display)] : []),
    describeQuality(run, rounds, display),
    ["Homes joined", formatNumber(run.joined_count), `of ${formatNumber(run.agent_count)}${moved}`,
      latest && run.joined_count === 0 ? "problem" : ""],
    describeTiming(run, latest, display.nowMillis),
    ...(run.amended_load ? [describeAmendedLoad(run, display)] : []),
    ...(latest ? describeLimits(run, display) : []),
    ...(run.nodes.length > 0 && latest ? [describeNodes(run)] : []),
  ];
}

function createTile([label, value, detail, className = ""]) {
  return createElement("section", { className: `card ${className}` },
    createElement("h2", {}, label),
    createElement("strong", {}, value),
    createElement("p", {}, detail));
}

function createRunBadges({ state, amends, rolling, dry_run: isDryRun, replaced_by: replacement, warnings = [] }) {
  const name = (isDryRun && "dry_run") || (rolling && "rolling") || (amends && "amendment");
  const kind = name ? [createBadge(name), " "] : [];
  if (replacement) return [...kind, createBadge("replaced")];
  const text = formatCount(warnings.length, "warning");
  const warningBadge = createElement("span", { className: "badge warning" }, text);
  return [...kind, createBadge(state), " ", warnings.length > 0 ? warningBadge : ""];
}

function renderTiles(run, rounds, display) {
  updateChildren("tiles", listTiles(run, rounds, display).map(createTile));
}

/**
 * Renders `run` with its committed `rounds`, oldest first, which end at `run.latest_round`.
 * `display` has the labels and units, in which the dashboard and the report differ. It also has
 * the totals to compare with: `baseline` before optimization, and any `amendedRound`.
 */
function renderRun(run, rounds, display) {
  const latest = rounds.at(-1);
  document.title = `Treeplan: ${display.title}`;
  updateChildren("title", [display.title]);
  updateChildren("subtitle", [display.subtitle]);
  updateChildren("state", createRunBadges(run));
  const notes = listAmendmentNotes(run, display);
  getElement("run-notes").hidden = notes.length === 0;
  updateChildren("run-notes", [notes.join(" ")]);
  renderTiles(run, rounds, display);
  getElement("charts").hidden = !latest;
  if (latest) {
    drawLoadChart(run, latest, display);
    drawConvergenceChart(run, rounds, display);
  }
  renderGrid(run, latest, display);
}
