// Signs in and polls the host's API, which answers from its own disk.

const POLL_MILLIS = 3000;
const TOKEN_STORAGE = localStorage;
const NO_RESPONSE = "your host does not respond";
const DISCONNECTED = "Your host cannot reach the cooperative. This page shows the last result that it received, which may have changed since.";
const ADMISSION_NOTES = {
  if_cost_allows: "Saved. The run has started, so the cooperative may not count this change.",
  next_run: "Saved. The run is over, so the cooperative's total does not include this change.",
  unknown: "Saved. Your host offers this change to the cooperative when it reconnects.",
};

/** All that was fetched or chosen with the current token. Signing out replaces it. */
let session = {};
let pollTimer;
let pollGeneration = 0;

function addDays(date, dayCount) {
  return new Date(Date.parse(date) + dayCount * 86400000).toISOString().slice(0, 10);
}

function getAgentPath(agentId) {
  return `agents/${encodeURIComponent(agentId)}`;
}

async function fetchOverview() {
  const status = await fetchJson("status");
  const agentId = session.agentId ?? status.agent_ids[0];
  const today = status.time.slice(0, 10);
  const requestedDate = location.hash.slice(1);
  const isValid = /^\d{4}-\d\d-\d\d$/.test(requestedDate) && Date.parse(requestedDate) > 0;
  const date = isValid ? addDays(requestedDate, 0) : addDays(today, 1);
  const day = await fetchJson(`${getAgentPath(agentId)}/days/${date}`).catch((error) => {
    if (error.status !== 404) throw error;
  });
  const isOptedOut = (day ?? await fetchJson(`${getAgentPath(agentId)}/opt-out/${date}`)).opted_out;
  // The history reads every stored date from disk, so it is not polled.
  const historyKey = JSON.stringify([agentId, today, date, status.connected, day?.instruction.confirmed_at]);
  const history = session.overview?.historyKey === historyKey
    ? session.overview.history
    : (await fetchJson(`${getAgentPath(agentId)}/days`)).days.filter((past) => past.date < today);
  return { status, agentId, today, date, day, isOptedOut, historyKey, history };
}

function renderStatus({ status, agentId }) {
  const hasChoice = status.agent_ids.length > 1;
  updateChildren("home", [hasChoice ? "Home" : `Home ${agentId}`]);
  getElement("agent").hidden = !hasChoice;
  updateChildren("agent", status.agent_ids.map((id) => createElement("option", { value: id }, id)));
  updateChildren("connection", [createBadge(status.connected ? "connected" : "not_connected")]);
  updateChildren("host-warnings", [...(status.connected ? [] : [DISCONNECTED]), ...status.warnings]
    .map((text) => createElement("li", {}, createElement("p", {}, text))));
}

function renderHistory({ history, date }) {
  const movedCount = history.filter((day) => day.default === false).length;
  updateChildren("history-summary", [history.length === 0
    ? "None yet."
    : `Moved on ${movedCount} of ${formatCount(history.length, "day")}. The burden is 0% for your default plan and 100% for your least comfortable one.`]);
  getElement("history").hidden = history.length === 0;
  updateChildren("history-rows", history.map((day) => createElement("tr", {}, ...[
    createElement("a", { href: `#${day.date}`, ariaCurrent: String(day.date === date) },
      formatTime(day.date, "UTC", { weekday: "short", day: "numeric", month: "short" })),
    day.opted_out ? createBadge("opted_out") : formatPlanName(day, day.plan_index),
    formatPercent(day.burden, 0),
  ].map((cell) => createElement("td", {}, cell)))));
}

function renderOptOut({ agentId, today, date, isOptedOut }) {
  const request = session.optOutRequest;
  const isCurrent = request?.agentId === agentId && request.date === date;
  Object.assign(getElement("opt-out"), { hidden: date < today, disabled: Boolean(request?.isPending) });
  updateChildren("opt-out", [isOptedOut ? "Take part again" : "Opt out: keep my default plan this day"]);
  updateChildren("opt-out-note", [isCurrent ? request.note : ""]);
}

function renderOverview(overview) {
  const { status, today, date, day, isOptedOut } = overview;
  const names = { [addDays(today, -1)]: "Yesterday", [today]: "Today", [addDays(today, 1)]: "Tomorrow" };
  getElement("content").hidden = false;
  renderStatus(overview);
  updateChildren("title", [names[date] ?? formatTime(date, "UTC", { weekday: "long" })]);
  updateChildren("subtitle", [formatTime(date, "UTC", { dateStyle: "full" })]);
  getElement("no-plans").hidden = Boolean(day);
  updateChildren("no-plans", [isOptedOut
    ? "You opted out. Once your host gets plans for this day, you follow the default one."
    : "Your host has no plans for this day, so there is nothing to follow."]);
  getElement("day").hidden = !day;
  getElement("instruction").hidden = !day;
  if (day) renderDay(day, status, session.comparedIndex);
  renderOptOut(overview);
  renderHistory(overview);
}

/** Starts a polling loop, which supersedes the previous one. */
async function pollHost() {
  clearTimeout(pollTimer);
  const generation = ++pollGeneration;
  if (!renderSignIn()) return;
  if (getElement("error").hidden) pollTimer = setTimeout(showStaleness, SLOW_POLL_MILLIS, "waiting for your host");
  const [result] = await Promise.allSettled([fetchOverview()]);
  if (generation !== pollGeneration) return;
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollHost, POLL_MILLIS);
  showStaleness(result.reason?.message);
  if (result.reason?.status === 401) signOut(`Not signed in: ${result.reason.message}.`);
  if (result.value) {
    session.overview = result.value;
    renderOverview(result.value);
  }
}

async function changeOptOut() {
  const { agentId, date, isOptedOut } = session.overview;
  const request = { agentId, date, isPending: true, note: "Saving…" };
  session.optOutRequest = request;
  renderOptOut(session.overview);
  try {
    const response = await fetchResponse(`${getAgentPath(agentId)}/opt-out/${date}`, isOptedOut ? "DELETE" : "PUT");
    request.note = ADMISSION_NOTES[(await response.json()).admission] ?? "Saved.";
  } catch (error) {
    request.note = `Not confirmed: ${error.message}.`;
  }
  request.isPending = false;
  pollHost();
}

function signOut(message) {
  clearSession(message);
  session = {};
  pollHost();
}

// Listeners are on the document, because signing out replaces the content.
const ACTIONS = {
  signOut: () => signOut(""),
  changeDay: (dayCount) => { location.hash = addDays(session.overview.date, Number(dayCount)); },
  changeOptOut,
};
document.addEventListener("click", ({ target }) => ACTIONS[target.dataset.action]?.(target.value));
document.addEventListener("change", ({ target }) => {
  if (target.id === "agent") {
    Object.assign(session, { agentId: target.value, comparedIndex: undefined });
    pollHost();
  } else if (target.name === "compared") {
    session.comparedIndex = Number(target.value);
    renderOverview(session.overview);
    getElement("plan-chart").scrollIntoView({ block: "nearest" });
  }
});
// A phone suspends a page in the background, so its content may be days old when it returns.
document.addEventListener("visibilitychange", () => {
  if (document.hidden || !session.overview) return;
  showStaleness("waiting for your host");
  pollHost();
});
addEventListener("hashchange", () => {
  session.comparedIndex = undefined;
  scrollTo(0, 0);
  pollHost();
});
// Another tab has signed out, or in with another token.
addEventListener("storage", () => location.reload());
listenForSignIn(pollHost);
pollHost();
