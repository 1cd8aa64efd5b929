// The enforced nodes of one run: a table of their loading, and the load curve of the selected one.

/** Returns the highest ratio of load to limit, in either direction. */
function computeLoading(node, watts) {
  const divide = (load, limit) => (load > 0 ? load / limit : 0);
  return Math.max(divide(Math.max(...watts), node.import_limit_watts),
    divide(-Math.min(...watts), node.export_limit_watts));
}

/** Returns no values if `totals` are from a run that lacked the node. */
function getNodeWatts(totals, node) {
  const total = totals.nodes.find((other) => other.node_id === node.node_id);
  return total ? listSlotWatts(total) : [];
}

/** Returns the nodes in depth-first order, with their totals before and after. */
function listNodeRows(run, baseline, latest, parentId = null, depth = 0) {
  return run.nodes.flatMap((node) => {
    if (node.parent_id !== parentId) return [];
    const after = getNodeWatts(latest, node);
    const loading = computeLoading(node, after.slice(run.frozen_slot_count));
    return [
      { ...node, depth, before: getNodeWatts(baseline, node), after, loading },
      ...listNodeRows(run, baseline, latest, node.node_id, depth + 1),
    ];
  });
}

function createNodeRow(node, isSelected, display) {
  const button = createElement("button",
    { className: "link", value: node.node_id, ariaPressed: String(isSelected) }, node.node_id);
  button.style.marginLeft = `${12 * node.depth}px`;
  const shortfall = Math.max(0, ...node.violations.map((slot) => Math.abs(slot.shortfall_watts)));
  const bar = createElement("span", { className: `loading ${shortfall > 0 ? "exceeded" : ""}` },
    shortfall > 0 ? `${display.formatPower(shortfall)} over` : formatPercent(node.loading));
  bar.style.backgroundSize = `${100 * Math.min(1, node.loading)}% 100%`;
  const waiting = node.offset_count > 0 ? ` (${formatNumber(node.offset_count)} waiting)` : "";
  const cells =
    [button, formatNumber(node.home_count) + waiting, display.formatPower(node.import_limit_watts), bar];
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

function drawNodeChart(run, node, display) {
  const createLimit = (label, watts) => createLimitSeries(label, node.after.map(() => watts));
  // An export limit far from the curves would only flatten them.
  const hasExport = Math.min(...node.before, ...node.after) < -node.export_limit_watts / 2;
  const curves = { ...node, frozenSlotCount: run.frozen_slot_count };
  drawSlotChart("node-chart", `${run.id} ${hasExport}`, curves, display, [
    createLimit("Import limit", node.import_limit_watts),
    ...(hasExport ? [createLimit("Export limit", -node.export_limit_watts)] : []),
  ]);
}

/** Selects the node with the highest loading until the user selects another. */
function renderGrid(run, latest, display) {
  const section = getElement("grid");
  section.hidden = !latest?.nodes;
  if (section.hidden) return;
  const nodes = listNodeRows(run, display.baseline, latest);
  const selected = nodes.find((node) => node.node_id === section.dataset.nodeId)
    ?? nodes.reduce((highest, node) => (node.loading > highest.loading ? node : highest));
  updateChildren("nodes", nodes.map((node) => createNodeRow(node, node === selected, display)));
  updateChildren("node-title", [`Load of ${selected.node_id}`]);
  drawNodeChart(run, selected, display);
  getElement("nodes").onclick = ({ target }) => {
    if (!target.matches("button")) return;
    section.dataset.nodeId = target.value;
    renderGrid(run, latest, display);
    section.querySelector("[aria-pressed=true]").focus();
  };
}
