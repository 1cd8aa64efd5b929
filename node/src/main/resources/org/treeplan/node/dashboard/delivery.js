// What the homes have delivered on one date: that of the displayed run if it has ended, or else yesterday.

function getDeliveryDate() {
  const { date, time_zone: timeZone } = session.overview.run;
  const today = new Date(Date.now() + clockOffsetMillis).toLocaleDateString("sv", { timeZone });
  return addDays(date < today ? date : addDays(today, -1), session.deliveryOffset ?? 0);
}

function listDeliveryTiles(day) {
  const findPeak = (field) => Math.max(...day.slots.map((slot) => slot[field]));
  const gapShare = day.gap_slot_count / (day.metered_home_count * day.slots.length);
  const notes = [
    `of ${formatNumber(day.home_count)}`,
    day.gap_slot_count > 0 && `${formatPercent(gapShare)} of their slots missing`,
    day.waiting_home_count > 0 && `${formatNumber(day.waiting_home_count)} with new readings wait`,
    day.unreached_home_count > 0 && `${formatNumber(day.unreached_home_count)} not reached`,
  ];
  const formatEnergy = (wattHours) => (wattHours === null ? MISSING : `${formatPower(wattHours)}h`);
  return [
    ["Metered homes", formatNumber(day.metered_home_count), notes.filter(Boolean).join(", ")],
    ["Actual peak", formatPower(findPeak("actual_watts")), `${formatPower(findPeak("planned_watts"))} planned`],
    ["Reduction delivered", formatEnergy(day.delivered_watt_hours), `of ${formatEnergy(day.ordered_watt_hours)} planned`],
  ];
}

function describeMissingDelivery(day, nodeId) {
  const readableNodes = session.overview.rounds.at(-1)?.nodes;
  if (!day && nodeId && readableNodes && !readableNodes.some((node) => node.node_id === nodeId)) {
    return "This credential may not read the load of this node.";
  }
  if (!day) return nodeId ? "No final result has a total for this node on this day." : "This day has no final result.";
  if (day.delivery_run === null) return "No readings have been collected for this day.";
  return "No readings are counted: too few homes have reported any.";
}

function renderDelivery({ date, nodeId }, day) {
  const isMetered = day?.metered_home_count > 0;
  updateChildren("delivery-date", [formatTime(date, "UTC", { dateStyle: "long" })]);
  updateChildren("delivery-tiles", isMetered ? listDeliveryTiles(day).map(createTile) : [describeMissingDelivery(day, nodeId)]);
  ["delivery-chart", "delivery-note"].forEach((id) => { getElement(id).hidden = !isMetered; });
  if (!isMetered) return;
  const listWatts = (field) => day.slots.map((slot) => slot[field]);
  const formatSlot = (slot) =>
    formatClockTime(Date.parse(day.slots[slot]?.start ?? day.slots.at(-1).end), session.overview.run.time_zone);
  drawMeterChart("delivery-chart", JSON.stringify([date, nodeId]), formatSlot, [
    ["Baseline", listWatts("baseline_watts")], ["Plan", listWatts("planned_watts")], ["Actual", listWatts("actual_watts")],
  ]);
}

async function refreshDelivery() {
  const owner = session;
  const { nodes } = session.overview.run;
  getElement("delivery-node").hidden = nodes.length === 0;
  updateChildren("delivery-node", [["", "All homes"], ...nodes.map(({ node_id: id }) => [id, id])]
    .map(([value, label]) => createElement("option", { value }, label)));
  const getSelection = () => ({ date: getDeliveryDate(), nodeId: getElement("delivery-node").value });
  const selection = getSelection();
  const query = new URLSearchParams({ from: selection.date, to: selection.date, ...(selection.nodeId && { node: selection.nodeId }) });
  const [{ value, reason: error }] = await Promise.allSettled([fetchJson(`delivery?${query}`)]);
  if (owner !== session || JSON.stringify(selection) !== JSON.stringify(getSelection())) return;
  renderDelivery(selection, value?.days[0]);
  if (error) updateChildren("delivery-tiles", [`Not available: ${error.message}.`]);
}

function changeDeliveryDay(step) {
  session.deliveryOffset = (session.deliveryOffset ?? 0) + Number(step);
  refreshDelivery();
}

document.addEventListener("change", ({ target }) => target.id === "delivery-node" && refreshDelivery());
