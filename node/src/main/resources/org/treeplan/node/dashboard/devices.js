// Shows what each described device does, and sends its events.

const DEVICE_EVENTS = {
  ev: { charge_now: "Charge now", plugged_in: "Plugged in…", unplugged: "Unplugged", finished: "Finished" },
  shiftable: { charge_now: "Start now", finished: "Finished" },
};
const EARLY_CHARGE_CHOICES = [["charge_instead", "Charge now, not later"], ["charge_extra", "Charge now and later"]];
const SESSION_NOTES = {
  plugged_in: "It is plugged in.",
  charge_now: "You asked for an immediate start.",
  finished: "You reported that it has finished.",
  skip: "You asked to skip this run.",
  unplugged: "It is unplugged.",
};
/** A change applies from the next whole minute that is at least 3 s away. */
const MAX_REVISION_DELAY_MILLIS = 65000;
const HALF_DAY_MILLIS = 12 * 3600000;

function formatEnergy(kwh) {
  return `${formatNumber(kwh, { maximumFractionDigits: kwh < 1 ? 3 : 1 })} kWh`;
}

function startsWithNextMinute(dispatch, status) {
  const delayMillis = Date.parse(dispatch?.start) - Date.parse(status.time);
  return delayMillis > 0 && delayMillis <= MAX_REVISION_DELAY_MILLIS;
}

function describePowerNow({ power_watts: watts, planned_dispatches: dispatches }, status) {
  if (watts > 0) return `On now, at ${formatRoundedPower(watts)}.`;
  if (startsWithNextMinute(dispatches[0], status)) return "Starts in a moment.";
  return watts === null ? "No plan controls it now." : "Off now.";
}

function describeDevice(device, status) {
  const { description, planned_dispatches: dispatches, session: need } = device;
  if (description.type === "base_load") return [`${formatNumber(description.daily_kwh)} kWh per day, unless your host has a forecast.`];
  return [
    describePowerNow(device, status),
    SESSION_NOTES[need?.event],
    need?.remaining_kwh > 0 && `Needs ${formatEnergy(need.remaining_kwh)}, and must be done ${formatMoment(need.end, status)}.`,
    need?.unverified_kwh > 0 && `Your host was off while up to ${formatEnergy(need.unverified_kwh)} were planned, and assumes that they were delivered.`,
    dispatches.length === 0 && "Nothing is planned.",
  ].filter(Boolean);
}

/** A heat pump runs all day, so only its pauses are news. */
function listDevicePeriods({ description, planned_dispatches: dispatches, power_watts: watts }, status) {
  const formatSpan = (start, end) => `${formatMoment(start, status)} until ${Date.parse(end) - Date.parse(start) > HALF_DAY_MILLIS
    ? formatMoment(end, status) : formatClockTime(Date.parse(end), status.time_zone)}`;
  if (description.type !== "heat_pump") {
    const describeSpan = ({ start, end }) =>
      (Date.parse(start) < Date.parse(status.time) ? `until ${formatMoment(end, status)}` : formatSpan(start, end));
    return dispatches.map((run) => `Runs ${describeSpan(run)}, at ${formatRoundedPower(run.watts)}`);
  }
  const pauses = dispatches.flatMap((run, index) => {
    const start = dispatches[index - 1]?.end ?? status.time;
    const isPause = index > 0 ? start !== run.start : watts === 0 && !startsWithNextMinute(run, status);
    return isPause ? [`Pauses ${formatSpan(start, run.start)}`] : [];
  });
  return pauses.length === 0 && dispatches.length > 0 ? ["No pause is planned"] : pauses;
}

/** A run that has yet to start can be skipped, but cannot have finished. A car that is not known to stay may need it after an early charge. */
function listDeviceEvents({ description, session: need }, status) {
  const isUpcoming = Date.parse(need?.start) - Date.parse(status.time) > MAX_REVISION_DELAY_MILLIS;
  const replacements = {
    finished: [["skip", "Skip next run"]],
    ...(description.type === "ev" && !need?.event && { charge_now: EARLY_CHARGE_CHOICES }),
  };
  return Object.entries(DEVICE_EVENTS[description.type] ?? {})
    .flatMap((event) => (isUpcoming && replacements[event[0]]) || [event]);
}

function createDeviceButton(action, value, label, name) {
  const button = createElement("button", { type: "button", className: "secondary", value, ariaLabel: `${label}: ${name}` }, label);
  button.dataset.action = action;
  return button;
}

function createDeviceCard(device, status) {
  const shortfallKwh = device.session?.shortfall_kwh;
  const note = session.eventNote?.name === device.name ? session.eventNote : { text: "" };
  return createElement("div", { className: "device" },
    createElement("h3", {}, device.name),
    createElement("p", {}, describeDevice(device, status).join(" ")),
    createElement("p", { className: "failure" }, ...(shortfallKwh > 0 ? [`${formatEnergy(shortfallKwh)} of that are not planned.`] : [])),
    createElement("ul", {}, ...createList(listDevicePeriods(device, status))),
    createElement("div", { className: "controls" },
      ...listDeviceEvents(device, status)
        .map(([type, label]) => createDeviceButton("reportEvent", `${device.name} ${type}`, label, device.name)),
      createDeviceButton("editDevice", device.name, "Edit", device.name)),
    createElement("p", { role: "status" },
      ...(note.text ? [createElement("span", { className: note.isFailure ? "failure" : "" }, note.text)] : [])));
}

function renderDevices({ devices, status }) {
  getElement("device-hint").hidden = devices.length > 0;
  updateChildren("device-list", devices.map((device) => createDeviceCard(device, status)));
}

function sendDeviceRequest(method, route, body) {
  return fetchResponse(`${getAgentPath(session.overview.agentId)}/devices/${route}`, method, {}, body && JSON.stringify(body));
}

/** Only a request without a response may have been applied. */
function describeDeviceFailure(error) {
  return `${error.status === 400 ? "Not saved" : "Not confirmed"}: ${error.message}.`;
}

function listEventBodies(name, type) {
  const need = session.overview.devices.find((device) => device.name === name).session;
  if (type === "charge_instead") return [{ type: "plugged_in" }, { type: "charge_now" }];
  return [type === "charge_extra" ? { type: "charge_now", energy_kwh: need.energy_kwh } : { type }];
}

async function reportEvent(name, type) {
  if (type === "plugged_in") {
    openPlugForm(name);
    return;
  }
  const note = session.eventNote = { name, text: "Saving…" };
  showFormNote("", false);
  renderDevices(session.overview);
  try {
    for (const event of listEventBodies(name, type)) await sendDeviceRequest("POST", `${name}/events`, event);
    note.text = "Saved. It applies from the next minute.";
    setTimeout(() => { note.text = ""; }, MAX_REVISION_DELAY_MILLIS);
  } catch (error) {
    Object.assign(note, { text: describeDeviceFailure(error), isFailure: true });
  }
  if (session.overview) renderDevices(session.overview);
  pollHost();
}
