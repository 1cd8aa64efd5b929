// The forms that describe a device and report a plug-in.

const WEEKDAY_NAMES = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"];
const MONTH_NAMES = ["Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"];
const MAX_FIELD_VALUE = 100000;
/** The form starts with these, and has one field for each of their members. */
const EXAMPLE_DEVICES = {
  ev: { name: "car", description: { max_power_watts: 7400, min_power_watts: 1400, sessions: [{ from: "18:00", until: "07:00", energy_kwh: 20 }] } },
  shiftable: { name: "boiler", description: { power_watts: 2000, duration: "PT2H", from: "10:00", until: "22:00", weekdays: null } },
  heat_pump: { name: "heat-pump", description: { power_watts: 1200, max_power_watts: 2000, max_pause: "PT2H", max_pauses_per_day: 2, months: null } },
  base_load: { name: "house", description: { daily_kwh: 8 } },
};
/** The label, the kind and an optional hint of each field. */
const DEVICE_FIELDS = {
  max_power_watts: ["Highest power (kW)", "power"],
  min_power_watts: ["Lowest power (kW)", "power", "Usually 1.4 with one phase and 4.2 with three. For a charger that only switches on and off, the highest power."],
  power_watts: ["Usual power (kW)", "power"],
  energy_kwh: ["Energy needed (kWh)", "number"],
  daily_kwh: ["Energy per day without the other devices (kWh)", "number"],
  duration: ["Running time (minutes)", "duration"],
  max_pause: ["Longest pause (minutes)", "duration"],
  max_pauses_per_day: ["Pauses per day", "number"],
  from: ["From", "time"],
  until: ["Until", "time", "An earlier time means the next day."],
  weekdays: ["Starting on", WEEKDAY_NAMES],
  months: ["Months", MONTH_NAMES],
  departure: ["The departure", "time"],
};

function parseMinutes(duration) {
  const [, hours = 0, minutes = 0] = duration.match(/^PT(?:(\d+)H)?(?:(\d+)M)?/);
  return 60 * hours + Number(minutes);
}

function createField(name, value) {
  const [label, kind, hint] = DEVICE_FIELDS[name];
  if (Array.isArray(kind)) {
    return createElement("fieldset", { name, className: "field controls" }, createElement("legend", {}, label),
      ...kind.map((text, index) => createElement("label", {},
        createElement("input", { type: "checkbox", value: index + 1, checked: value?.includes(index + 1) ?? true }), text)));
  }
  const shown = kind === "power" ? value / 1000 : kind === "duration" ? parseMinutes(value) : value;
  const constraints = kind === "time" ? { type: "time" } : { type: "number", min: 0, max: MAX_FIELD_VALUE, step: kind === "duration" ? 1 : "any" };
  return createElement("label", {}, label,
    createElement("input", { name, className: "field", required: true, ...constraints, value: shown }),
    ...(hint ? [createElement("span", { className: "note" }, hint)] : []));
}

function readField(field) {
  const kind = DEVICE_FIELDS[field.name][1];
  if (Array.isArray(kind)) return [...field.querySelectorAll(":checked")].map((box) => Number(box.value));
  return { power: Math.round(1000 * field.value), duration: `PT${Number(field.value)}M`, number: Number(field.value), time: field.value }[kind];
}

function readFields(container) {
  return Object.fromEntries([...container.querySelectorAll(".field")].map((field) => [field.name, readField(field)]));
}

function readSessions() {
  return [...getElement("device-sessions").children].map(readFields);
}

function addSessionFields(stay) {
  getElement("device-sessions").append(createElement("fieldset", { className: "stack" },
    createElement("legend", {}, "Usually plugged in"),
    ...["from", "until", "energy_kwh", "weekdays"].map((name) => createField(name, stay[name])),
    createDeviceButton("removeSession", "", "Remove these times", "car")));
}

/** Starts with the weekdays that have no session yet. */
function addSession() {
  const usedWeekdays = readSessions().flatMap((stay) => stay.weekdays);
  const weekdays = WEEKDAY_NAMES.map((_, index) => index + 1).filter((weekday) => !usedWeekdays.includes(weekday));
  addSessionFields({ ...EXAMPLE_DEVICES.ev.description.sessions[0], weekdays });
  getElement("device-sessions").lastChild.querySelector("input").focus();
}

function removeSession(button) {
  button.parentElement.remove();
  getElement("add-session").focus();
}

function isNameTaken(name) {
  return session.overview.devices.some((device) => device.name === name);
}

function createExampleDevice(type) {
  const { name, description } = EXAMPLE_DEVICES[type];
  let number = 2;
  while (isNameTaken(`${name}-${number}`)) number++;
  return { name: isNameTaken(name) ? `${name}-${number}` : name, description };
}

function fillDeviceForm(type, { name, description } = createExampleDevice(type)) {
  clearFormErrors();
  getElement("device-type").value = type;
  getElement("device-name").value = name;
  getElement("device-fields").replaceChildren(...Object.keys(EXAMPLE_DEVICES[type].description)
    .filter((field) => field !== "sessions").map((field) => createField(field, description[field])));
  getElement("device-sessions").replaceChildren();
  description.sessions?.forEach((stay) => addSessionFields(stay));
  getElement("add-session").hidden = type !== "ev";
}

/** Shows one of the two forms. Polling never touches their fields. */
function showDeviceForm(id) {
  const opener = document.activeElement;
  closeDeviceForm();
  session.formOpener = opener;
  getElement(id).hidden = false;
  getElement("add-device").hidden = true;
  getElement(id).scrollIntoView({ block: "nearest" });
  getElement(id).querySelector("select:enabled, input:read-write").focus();
}

/** Returns the focus to the button that has opened the form. */
function closeDeviceForm() {
  const isOpen = getElement("add-device").hidden;
  getElement("device-form").hidden = getElement("plug-form").hidden = true;
  getElement("add-device").hidden = false;
  session.eventNote = session.formRequest = undefined;
  clearFormErrors();
  if (isOpen) (session.formOpener?.matches("#device-list button") ? session.formOpener : getElement("add-device")).focus();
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

function showFormNote(text, isFailure) {
  getElement("device-note").classList.toggle("failure", isFailure);
  updateChildren("device-note", text ? [text] : []);
}

function clearFormErrors() {
  showFormNote("", false);
  getElement("field-error")?.remove();
  for (const field of document.querySelectorAll("#device-card [aria-invalid]")) {
    field.removeAttribute("aria-invalid");
    field.removeAttribute("aria-describedby");
  }
}

function showFieldError(field, text) {
  const error = createElement("span", { id: "field-error", className: "failure", role: "alert" }, text);
  const control = field.querySelector("input") ?? field;
  (field.closest("label") ?? field).after(error);
  control.setAttribute("aria-invalid", "true");
  control.setAttribute("aria-describedby", error.id);
  control.focus();
  error.scrollIntoView({ block: "nearest" });
}

/** Returns the field that the API's `message` is about, and the message with the form's labels and units. */
function findFieldError(form, message) {
  const [, sessionIndex, name, rest] = message.match(/^(?:sessions\[(\d+)][.:] ?)?(?:the length of )?(\w+)(.*)$/s) ?? [];
  const overlap = message.match(/^two sessions overlap on weekday (\d) (.*)/);
  if (overlap) {
    return [getElement("device-sessions").lastChild.querySelector("[name=weekdays]"), `Two of these times overlap on ${WEEKDAY_NAMES[overlap[1] - 1]} ${overlap[2]}.`];
  }
  const excess = message.match(/can draw (\d+) W at once.* power_limit_watts of (\d+)/);
  if (excess) {
    return [form.querySelector("[name=max_power_watts]") ?? form.querySelector(".field"),
      `Your home could then draw ${formatPower(Number(excess[1]))} at once, but its limit is ${formatPower(Number(excess[2]))}.`];
  }
  const container = sessionIndex ? getElement("device-sessions").children[sessionIndex] : form;
  const field = name && container?.querySelector(`[name="${name}"]`);
  if (!field) return [];
  const [label, kind] = DEVICE_FIELDS[name];
  if (Array.isArray(kind)) return [field, "Choose at least one."];
  const converted = kind === "power" ? rest.replace(/\d+/g, (watts) => formatPower(Number(watts)))
    : rest.replace(/(\d+) W\b/g, (_, watts) => formatPower(Number(watts)))
      .replace(/\bPT\w+/g, (duration) => formatCount(parseMinutes(duration), "minute"));
  return [field, `${label.replace(/ \(.*/, "")}${converted}.`];
}

/** The form stays open after a failure. One that the member has closed or replaced meanwhile is left alone. */
async function submitDeviceForm(form, method, route, body) {
  const request = session.formRequest = {};
  clearFormErrors();
  showFormNote("Saving…", false);
  const error = await sendDeviceRequest(method, route, body).then(() => undefined, (failure) => failure);
  const isCurrent = session.formRequest === request;
  const [field, text] = isCurrent && error?.status === 400 ? findFieldError(form, error.message) : [];
  if (field) {
    showFormNote("", false);
    showFieldError(field, text);
  } else if (error) {
    showFormNote(describeDeviceFailure(error), true);
    getElement("device-note").scrollIntoView({ block: "nearest" });
  } else {
    if (method === "DELETE") session.formOpener = undefined;
    if (isCurrent) closeDeviceForm();
    showFormNote("Saved.", false);
  }
  pollHost();
}

/** Returns the name that the API accepts for what a member has typed, such as "zoe-s-car" for "Zoë's car". */
function normalizeDeviceName(text) {
  return text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase()
    .replace(/[^a-z0-9_-]+/g, "-").replace(/^[_-]+|-+$/g, "").slice(0, 32);
}

function saveDevice(form) {
  const type = getElement("device-type").value;
  const name = session.deviceName ?? normalizeDeviceName(getElement("device-name").value);
  if (!name) {
    clearFormErrors();
    showFieldError(getElement("device-name"), "The name needs a letter from a to z, or a digit.");
    return;
  }
  if (name !== session.deviceName && isNameTaken(name) && !confirm(`Replace the device ${name}?`)) return;
  const sessions = type === "ev" ? readSessions() : undefined;
  submitDeviceForm(form, "PUT", name, { type, ...readFields(getElement("device-fields")), sessions });
}

function removeDevice() {
  if (confirm(`Remove ${session.deviceName}, and stop planning it?`)) submitDeviceForm(getElement("device-form"), "DELETE", session.deviceName);
}

/** A car that is known to be plugged in has got a part of its session's energy. */
function openPlugForm(name) {
  const { devices, status } = session.overview;
  const need = devices.find((device) => device.name === name).session;
  const kwh = need?.event ? need.remaining_kwh : need?.energy_kwh;
  session.deviceName = name;
  updateChildren("plug-title", [`${name} is plugged in`]);
  getElement("plug-energy").value = kwh ? Math.ceil(10 * kwh) / 10 : "";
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

function savePlugIn(form) {
  submitDeviceForm(form, "POST", `${session.deviceName}/events`, {
    type: "plugged_in",
    energy_kwh: Number(getElement("plug-energy").value),
    departure: findNextInstant(getElement("plug-departure").value, session.overview.status),
  });
}

const DEVICE_ACTIONS = {
  editDevice,
  reportEvent: (value) => reportEvent(...value.split(" ")),
  closeDeviceForm,
  addSession,
  removeSession: (value, button) => removeSession(button),
  removeDevice,
};
document.addEventListener("change", ({ target }) => {
  if (target.id === "device-type") fillDeviceForm(target.value);
});
document.addEventListener("submit", (event) => {
  const save = { "device-form": saveDevice, "plug-form": savePlugIn }[event.target.id];
  if (!save) return;
  event.preventDefault();
  save(event.target);
});
