// Number, time and DOM helpers. Data reaches the page only as text nodes, never as markup.

const MISSING = "–";

const formatters = new Map();

/** Creating a formatter takes far longer than using one, and a render uses hundreds. */
function getFormatter(Formatter, locale, options) {
  const key = JSON.stringify([Formatter.name, options]);
  if (!formatters.has(key)) formatters.set(key, new Formatter(locale, options));
  return formatters.get(key);
}

function formatNumber(value, options = {}) {
  return Number.isFinite(value) ? getFormatter(Intl.NumberFormat, "en-US", options).format(value) : MISSING;
}

function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Formats a number without a unit to the six digits that the command line prints. */
function formatQuantity(value) {
  const isExtreme = Math.abs(value) >= 1e9 || (value !== 0 && Math.abs(value) < 1e-3);
  const notation = isExtreme ? "scientific" : "standard";
  return formatNumber(value, { maximumSignificantDigits: 6, notation });
}

function formatPower(watts) {
  if (watts === null) return MISSING;
  const units = [[1e9, "GW"], [1e6, "MW"], [1e3, "kW"]];
  const [divisor, unit] = units.find(([limit]) => Math.abs(watts) >= limit) ?? [1, "W"];
  return `${formatNumber(watts / divisor, { maximumSignificantDigits: 4 })} ${unit}`;
}

function formatPercent(ratio, digits = 1) {
  return formatNumber(ratio, { style: "percent", minimumFractionDigits: digits });
}

function formatDuration(millis) {
  const seconds = Math.floor(millis / 1000);
  const minutes = Math.floor(seconds / 60);
  if (seconds < 1) return `${Math.round(millis)} ms`;
  if (minutes < 1) return `${formatNumber(millis / 1000, { maximumSignificantDigits: 2 })} s`;
  if (minutes < 60) return `${minutes} min ${seconds % 60} s`;
  return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function formatTime(instant, timeZone, options = { dateStyle: "medium", timeStyle: "short" }) {
  const date = new Date(instant);
  return Number.isNaN(date.getTime()) ? MISSING : getFormatter(Intl.DateTimeFormat, "en-GB", { timeZone, ...options }).format(date);
}

/** Adds the UTC offset to a time of day that occurs twice, when the clocks go back. */
function formatClockTime(millis, timeZone) {
  const format = (offsetMinutes, timeZoneName) => formatTime(
    millis + offsetMinutes * 60000, timeZone, { hour: "2-digit", minute: "2-digit", timeZoneName });
  const isAmbiguous = [-60, -30, 30, 60].some((minutes) => format(minutes) === format(0));
  return format(0, isAmbiguous ? "shortOffset" : undefined);
}

function addDays(date, dayCount) {
  return new Date(Date.parse(date) + dayCount * 86400000).toISOString().slice(0, 10);
}

function getElement(id) {
  return document.getElementById(id);
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createBadge(state) {
  return createElement("span", { className: `badge ${state}` }, state.replaceAll("_", " "));
}

function focusElement(id) {
  getElement(id).focus({ preventScroll: true });
  getElement(id).scrollIntoView();
}

/** Leaves unchanged nodes alone, so that polling keeps the focus and the text selection. */
function updateChildren(id, children) {
  mergeChildren(getElement(id), createElement("div", {}, ...children));
}

function mergeChildren(target, source) {
  const updated = [...source.childNodes];
  [...target.childNodes].slice(updated.length).forEach((node) => node.remove());
  updated.forEach((node, index) => {
    const existing = target.childNodes[index];
    if (!existing) target.append(node);
    else if (existing.cloneNode().isEqualNode(node.cloneNode())) mergeChildren(existing, node);
    else existing.replaceWith(node);
  });
}
