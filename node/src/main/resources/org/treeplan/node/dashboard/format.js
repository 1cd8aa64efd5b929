// Number, time and DOM helpers. Data reaches the page only as text nodes, never as markup.

const MISSING = "–";

function formatNumber(value, options = {}) {
  return Number.isFinite(value) ? value.toLocaleString("en-US", options) : MISSING;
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
  return new Date(instant).toLocaleString("en-GB", { timeZone, ...options });
}

function getElement(id) {
  return document.getElementById(id);
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Leaves an unchanged element alone, so that polling keeps the focus and the text selection. */
function updateChildren(id, children) {
  const element = getElement(id);
  const updated = element.cloneNode(false);
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}
