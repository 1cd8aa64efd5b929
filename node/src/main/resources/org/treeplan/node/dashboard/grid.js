// The enforced nodes of one run: a table of their loading, and the load curve of the selected one.

/** Returns the highest ratio of load to limit, in either direction, from `firstSlot` on, with that limit. */
function findHighestLoading({ after, importLimits, exportLimits }, firstSlot) {
  const divide = (load, limit) => (load > 0 ? load / Math.max(0, limit) : 0);
  return after
    .flatMap((watts, slot) => (slot < firstSlot ? [] : [
      { loading: divide(watts, importLimits[slot]), limitWatts: importLimits[slot] },
      { loading: divide(-watts, exportLimits[slot]), limitWatts: exportLimits[slot], isExport: true },
    ]))
    .reduce((highest, other) => (other.loading > highest.loading ? other : highest), { loading: 0 });
}

/** Returns the limit that the node's loading or its largest excess refers to. */
function describeNodeLimit(node, { formatPower }) {
  const [worst] = [...node.violations]
    .sort((first, second) => Math.abs(second.shortfall_watts) - Math.abs(first.shortfall_watts));
  const isExport = worst ? worst.shortfall_watts < 0 : node.isExport;
  return formatPower(worst?.limit_watts ?? node.limitWatts ?? node.import_limit_watts) + (isExport ? " export" : "");
}

/** Returns a node's load, including its other load, and its limits. A missing total has no values. */
function listNodeCurves(node, baseline, latest) {
  const listLoads = (total) => (total ? listSlotWatts(total) : [])
    .map((watts, slot) => watts + (latest?.other_load_watts?.[slot] ?? 0));
  const after = listLoads(latest);
  return {
    before: listLoads(baseline),
    after,
    importLimits: latest?.import_limits_watts ?? after.map(() => node.import_limit_watts),
    exportLimits: latest?.export_limits_watts ?? after.map(() => node.export_limit_watts),
  };
}

/** Returns the nodes in depth-first order, with their totals before and after. */
function listNodeRows(run, baseline, latest) {
  const [before, after] =
    [baseline, latest].map((totals) => new Map(totals.nodes?.map((total) => [total.node_id, total])));
  const children = new Map([[null, []], ...run.nodes.map((node) => [node.node_id, []])]);
  run.nodes.forEach((node) => children.get(node.parent_id).push(node));
  const listRows = (parentId, depth) => children.get(parentId).flatMap((node) => {
    const curves = listNodeCurves(node, before.get(node.node_id), after.get(node.node_id));
    const highest = findHighestLoading(curves, run.frozen_slot_count);
    return [{ ...node, ...curves, ...highest, depth }, ...listRows(node.node_id, depth + 1)];
  });
  return listRows(null, 0);
}

function describeLoading(node, display) {
  if (node.after.length === 0) return node.exceeded ? "Over a limit" : "Within limits";
  const shortfall = Math.max(0, ...node.violations.map((slot) => Math.abs(slot.shortfall_watts)));
  return node.exceeded ? `${display.formatPower(shortfall)} over` : formatPercent(node.loading);
}

function createNodeRow(node, isSelected, display) {
  const button = createElement("button",
    { className: "link", value: node.node_id, ariaPressed: String(isSelected) }, node.node_id);
  button.disabled = node.after.length === 0;
  if (button.disabled) button.title = "Only the operator reads the load of a small group of homes.";
  button.style.marginLeft = `${12 * node.depth}px`;
  const bar = createElement("span", { className: `loading ${node.exceeded ? "exceeded" : ""}` },
    describeLoading(node, display));
  bar.style.backgroundSize = `${100 * Math.min(1, node.loading)}% 100%`;
  const waiting = node.offset_count > 0 ? ` (${formatNumber(node.offset_count)} waiting)` : "";
  const estimated = node.estimated_count > 0 ? ` + ${formatNumber(node.estimated_count)} estimated` : "";
  const foreign = node.foreign_count > 0 ? ` (${formatNumber(node.foreign_count)} from elsewhere)` : "";
  const cells =
    [button, formatNumber(node.home_count) + foreign + estimated + waiting, describeNodeLimit(node, display), bar];
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

function drawNodeChart(run, node, display) {
  // An export limit far from the curves would only flatten them.
  const hasExport = Math.min(...node.before, ...node.after) < -Math.min(...node.exportLimits) / 2;
  const curves = { ...node, frozenSlotCount: run.frozen_slot_count };
  drawSlotChart("node-chart", `${run.id} ${hasExport}`, curves, display, [
    createLimitSeries("Import limit", node.importLimits),
    ...(hasExport ? [createLimitSeries("Export limit", node.exportLimits.map((watts) => -watts))] : []),
  ]);
}

/** Selects the node with the highest loading until the user selects another. */
function renderGrid(run, latest, display) {
  const section = getElement("grid");
  section.hidden = !latest?.nodes;
  if (section.hidden) return;
  const nodes = listNodeRows(run, display.baseline, latest);
  const selected = nodes.find((node) => node.node_id === section.dataset.nodeId)
    ?? nodes.filter((node) => node.after.length > 0)
      .reduce((highest, node) => (highest?.loading >= node.loading ? highest : node), undefined);
  updateChildren("nodes", nodes.map((node) => createNodeRow(node, node === selected, display)));
  getElement("node-chart").parentElement.hidden = !selected;
  if (!selected) return;
  updateChildren("node-title", [`Load of ${selected.node_id}`]);
  drawNodeChart(run, selected, display);
  getElement("nodes").onclick = ({ target }) => {
    if (!target.matches("button")) return;
    section.dataset.nodeId = target.value;
    renderGrid(run, latest, display);
    section.querySelector("[aria-pressed=true]").focus();
  };
}
