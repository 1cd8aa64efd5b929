// A household's meter readings against its plan, and its monthly statements.

/** Returns the dates with readings, and the readings of `date` if it has any. */
async function fetchMeter(agentId, date) {
  const { dates } = await fetchJson(`${getAgentPath(agentId)}/meter`);
  return { dates, day: dates.includes(date) ? await fetchJson(`${getAgentPath(agentId)}/meter/${date}`) : undefined };
}

function describeReadings({ figures, planned_values: plannedValues, slot_seconds: slotSeconds }) {
  const formatKwh = (kwh) => `${formatNumber(kwh, { maximumFractionDigits: 1 })} kWh`;
  const gapHours = formatNumber((figures.gap_slot_count * slotSeconds) / 3600, { maximumFractionDigits: 2 });
  return [
    `Your meter shows ${formatKwh(figures.metered_kwh)}${plannedValues ? `, and the plan ${formatKwh(figures.planned_kwh)}` : ""}.`,
    figures.planned_shift_kwh > 0
      && `You moved ${formatKwh(figures.delivered_shift_kwh)} of the planned ${formatKwh(figures.planned_shift_kwh)} to other times.`,
    figures.gap_slot_count > 0 && `This leaves out ${gapHours} h without readings.`,
  ].filter(Boolean).join(" ");
}

function renderMeter({ meter: { dates, day }, agentId, date, status }) {
  const months = [...new Set(dates.map((metered) => metered.slice(0, 7)))];
  getElement("statements").hidden = months.length === 0;
  updateChildren("statement-month", months.map((month) =>
    createElement("option", { value: month }, formatTime(`${month}-01`, "UTC", { month: "long", year: "numeric" }))));
  getElement("meter").hidden = !day;
  if (!day) return;
  updateChildren("meter-summary", [describeReadings(day)]);
  const formatSlot = (slot) => formatClockTime(Date.parse(day.start) + slot * day.slot_seconds * 1000, status.time_zone);
  drawMeterChart("meter-chart", JSON.stringify([agentId, date, Boolean(day.planned_values)]), formatSlot, [
    ["Default plan", day.default_values], ["Your plan", day.planned_values], ["Meter", day.values],
  ]);
}

function downloadStatement() {
  const { agentId } = session.overview;
  const month = getElement("statement-month").value;
  downloadFile(`${getAgentPath(agentId)}/statements/${month}?format=csv`, `statement-${agentId}-${month}.csv`);
}
