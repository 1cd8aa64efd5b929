// Shows what each described device does, and sends its descriptions and events.

const WEEKDAY_NAMES = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"];
const MONTH_NAMES = ["Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"];
const DEVICE_EVENTS = {
  ev: { charge_now: "Charge now", plugged_in: "Plugged in…", unplugged: "Unplugged", finished: "Finished" },
  shiftable: { charge_now: "Start now", finished: "Finished" },
};
/** The form starts with these, and has one field for each of their members. */
const EXAMPLE_DEVICES = {
  ev: { name: "car", description: { max_power_watts: 7400, min_power_watts: 1400, sessions: [{ from: "18:00", until: "07:00", energy_kwh: 20 }] } },
  shiftable: { name: "boiler", description: { power_watts: 2000, duration: "PT2H", from: "10:00", until: "22:00", weekdays: null } },
  heat_pump: { name: "heat-pump", description: { power_watts: 1200, max_power_watts: 2000, max_pause: "PT2H", max_pauses_per_day: 2, months: null } },
  base_load: { name: "house", description: { daily_kwh: 8 } },
};
/** The label and the kind of each field. */
const DEVICE_FIELDS = {
  max_power_watts: ["Highest power (kW)", "power"],
  min_power_watts: ["Lowest power (kW)", "power"],
  power_watts: ["Usual power (kW)", "power"],
  energy_kwh: ["Energy needed (kWh)", "number"],
  daily_kwh: ["Energy per day without the other devices (kWh)", "number"],
  duration: ["Running time (minutes)", "duration"],
  max_pause: ["Longest pause (minutes)", "duration"],
  max_pauses_per_day: ["Pauses per day", "number"],
  from: ["From", "time"],
  until: ["Until", "time"],
  weekdays: ["Starting on", WEEKDAY_NAMES],
  months: ["Months", MONTH_NAMES],
};

function describeDevice({ description, power_watts: watts, planned_dispatches: dispatches, session: need }, status) {
  if (description.type === "base_load") return [`${formatNumber(description.daily_kwh)} kWh per day, unless your host has a forecast.`];
  const sentences = [watts > 0 ? `On now, at ${formatPower(watts)}.` : "Off now."];
  if (need?.remaining_kwh > 0) {
    sentences.push(`Needs ${formatNumber(need.remaining_kwh, { maximumFractionDigits: 1 })} kWh, and must be done ${formatMoment(need.end, status)}.`);
  }
  if (need?.shortfall_kwh > 0) sentences.push(`${formatNumber(need.shortfall_kwh)} kWh of that are not planned.`);
  if (dispatches.length === 0) sentences.push("Nothing is planned.");
  return sentences;
}

/** A heat pump runs all day, so only its pauses are news. */
function listDevicePeriods({ description, planned_dispatches: dispatches }, status) {
  const formatSpan = (start, end) => `${formatMoment(start, status)} until ${formatClockTime(Date.parse(end), status.time_zone)}`;
  if (description.type !== "heat_pump") {
    return dispatches.map((run) => `Runs ${formatSpan(run.start, run.end)}, at ${formatPower(run.watts)}`);
  }
  return dispatches.flatMap((run, index) => {
    const start = dispatches[index - 1]?.end ?? status.time;
    // A new description starts with the next minute, which is no pause.
    return Date.parse(run.start) - Date.parse(start) > (index > 0 ? 0 : 65000) ? [`Pauses ${formatSpan(start, run.start)}`] : [];
  });
}

function createDeviceButton(action, value, label, name) {
  const button = createElement("button", { type: "button", className: "secondary", value, ariaLabel: `${label}: ${name}` }, label);
  button.dataset.action = action;
  return button;
}

function renderDevices({ devices, status }) {
  getElement("device-hint").hidden = devices.length > 0;
  updateChildren("device-list", devices.map((device) => createElement("div", { className: "device" },
    createElement("h3", {}, device.name),
    createElement("p", {}, describeDevice(device, status).join(" ")),
    createElement("ul", {}, ...createList(listDevicePeriods(device, status))),
    createElement("div", { className: "controls" },
      ...Object.entries(DEVICE_EVENTS[device.description.type] ?? {})
        .map(([type, label]) => createDeviceButton("reportEvent", `${device.name} ${type}`, label, device.name)),
      createDeviceButton("editDevice", device.name, "Edit", device.name)))));
}

function parseMinutes(duration) {
  const [, hours = 0, minutes = 0] = duration.match(/^PT(?:(\d+)H)?(?:(\d+)M)?/);
  return 60 * hours + Number(minutes);
}

function createField(name, value) {
  const [label, kind] = DEVICE_FIELDS[name];
  if (Array.isArray(kind)) {
    return createElement("fieldset", { name, className: "field controls" }, createElement("legend", {}, label),
      ...kind.map((text, index) => createElement("label", {},
        createElement("input", { type: "checkbox", value: index + 1, checked: value?.includes(index + 1) ?? true }), text)));
  }
  const shown = kind === "power" ? value / 1000 : kind === "duration" ? parseMinutes(value) : value;
  const constraints = kind === "time" ? { type: "time" } : { type: "number", min: 0, step: kind === "duration" ? 1 : "any" };
  return createElement("label", {}, label, createElement("input", { name, className: "field", required: true, ...constraints, value: shown }));
}

function readField(field) {
  const kind = DEVICE_FIELDS[field.name][1];
  if (Array.isArray(kind)) return [...field.querySelectorAll(":checked")].map((box) => Number(box.value));
  return { power: Math.round(1000 * field.value), duration: `PT${field.value}M`, number: Number(field.value), time: field.value }[kind];
}

function readFields(container) {
  return Object.fromEntries([...container.querySelectorAll(".field")].map((field) => [field.name, readField(field)]));
}

function addSessionFields(stay = EXAMPLE_DEVICES.ev.description.sessions[0]) {
  getElement("device-sessions").append(createElement("fieldset", { className: "stack" },
    createElement("legend", {}, "Usually plugged in"),
    ...["from", "until", "energy_kwh", "weekdays"].map((name) => createField(name, stay[name])),
    createDeviceButton("removeSession", "", "Remove these times", "car")));
}

function fillDeviceForm(type, { name, description } = EXAMPLE_DEVICES[type]) {
  getElement("device-type").value = type;
  getElement("device-name").value = name;
  getElement("device-fields").replaceChildren(...Object.keys(EXAMPLE_DEVICES[type].description)
    .filter((field) => field !== "sessions").map((field) => createField(field, description[field])));
  getElement("device-sessions").replaceChildren();
  description.sessions?.forEach((stay) => addSessionFields(stay));
  getElement("add-session").hidden = type !== "ev";
}

/** Shows one of the two forms, or neither. Polling never touches their fields. */
function showDeviceForm(id) {
  for (const form of ["device-form", "plug-form"]) getElement(form).hidden = form !== id;
  getElement("add-device").hidden = Boolean(id);
  updateChildren("device-note", []);
  getElement(id ?? "add-device").scrollIntoView({ block: "nearest" });
  (id ? getElement(id).querySelector("select:enabled, input:read-write") : getElement("add-device")).focus();
}

/** Opens the form for the device `name`, or for a new one. */
function editDevice(name) {
  const device = session.overview.devices.find((each) => each.name === name);
  session.deviceName = device?.name;
  fillDeviceForm(device?.description.type ?? "ev", device);
  getElement("device-type").disabled = getElement("device-name").readOnly = Boolean(device);
  getElement("remove-device").hidden = !device;
  showDeviceForm("device-form");
}

async function sendDeviceRequest(method, route, body) {
  const note = getElement("device-note");
  const showNote = (text, isFailure) => {
    note.classList.toggle("failure", isFailure);
    note.replaceChildren(text);
    note.scrollIntoView({ block: "nearest" });
  };
  showNote("Saving…", false);
  try {
    await fetchResponse(`${getAgentPath(session.overview.agentId)}/devices/${route}`, method, {}, body && JSON.stringify(body));
    if (getElement("add-device").hidden) showDeviceForm();
    showNote("Saved.", false);
  } catch (error) {
    showNote(`Not confirmed: ${error.message}.`, true);
  }
  pollHost();
}

function saveDevice() {
  const type = getElement("device-type").value;
  const name = getElement("device-name").value.trim().toLowerCase().replace(/\s+/g, "-");
  const isTaken = name !== session.deviceName && session.overview.devices.some((device) => device.name === name);
  if (isTaken && !confirm(`Replace the device ${name}?`)) return;
  const sessions = type === "ev" ? [...getElement("device-sessions").children].map(readFields) : undefined;
  sendDeviceRequest("PUT", encodeURIComponent(name), { type, ...readFields(getElement("device-fields")), sessions });
}

function reportEvent(name, type) {
  if (type !== "plugged_in") {
    sendDeviceRequest("POST", `${name}/events`, { type });
    return;
  }
  const { devices, status } = session.overview;
  const need = devices.find((device) => device.name === name).session;
  session.deviceName = name;
  updateChildren("plug-title", [`${name} is plugged in`]);
  getElement("plug-energy").value = need?.energy_kwh || "";
  getElement("plug-departure").value = need?.energy_kwh ? formatTimeOfDay(need.end, status.time_zone) : "";
  showDeviceForm("plug-form");
}

function formatTimeOfDay(instant, timeZone) {
  return formatTime(instant, timeZone, { hour: "2-digit", minute: "2-digit" });
}

/** Returns the next instant with the local `time`. Only minutes with its last digits can have it, in any zone. */
function findNextInstant(time, { time: now, time_zone: timeZone }) {
  const firstMinute = Math.floor(Date.parse(now) / 60000) + 1;
  return Array.from({ length: 49 * 60 }, (_, index) => firstMinute + index)
    .filter((minute) => minute % 15 === time.slice(3) % 15)
    .map((minute) => new Date(60000 * minute))
    .find((instant) => formatTimeOfDay(instant, timeZone) === time);
}

function savePlugIn() {
  sendDeviceRequest("POST", `${session.deviceName}/events`, {
    type: "plugged_in",
    energy_kwh: Number(getElement("plug-energy").value),
    departure: findNextInstant(getElement("plug-departure").value, session.overview.status),
  });
}

const DEVICE_ACTIONS = {
  editDevice,
  reportEvent: (value) => reportEvent(...value.split(" ")),
  closeDeviceForm: () => showDeviceForm(),
  addSession: () => addSessionFields(),
  removeSession: (value, button) => button.parentElement.remove(),
  removeDevice: () => confirm(`Remove ${session.deviceName}, and stop planning it?`) && sendDeviceRequest("DELETE", session.deviceName),
};
document.addEventListener("change", ({ target }) => {
  if (target.id === "device-type") fillDeviceForm(target.value);
});
document.addEventListener("submit", (event) => {
  const save = { "device-form": saveDevice, "plug-form": savePlugIn }[event.target.id];
  if (!save) return;
  event.preventDefault();
  save();
});
