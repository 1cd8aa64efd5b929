// Signs in and polls the host's API, which answers from its own disk.

const POLL_MILLIS = 3000;
const TOKEN_STORAGE = localStorage;
const NO_RESPONSE = "your host does not respond";
const DISCONNECTED = "Your host cannot reach the cooperative. This page shows the last result that it received, which may have changed since.";
const ENROLLMENT_TOKEN_PREFIX = "treeplan1.";
const SIGN_IN_KEY = "treeplan-sign-in";
const LINK_PREFIX = "#token=";
const MAX_OPT_OUT_DAYS_AHEAD = 60;

/** All that was fetched or chosen with the current token. Signing out replaces it. */
let session = {};
let pollTimer;
let pollGeneration = 0;

function getAgentPath(agentId) {
  return `agents/${encodeURIComponent(agentId)}`;
}

function getOptOutPath({ agentId, date }) {
  return `${getAgentPath(agentId)}/opt-out/${date}`;
}

/** Returns undefined for a date without plans. */
function fetchDay(agentId, date) {
  return fetchJson(`${getAgentPath(agentId)}/days/${date}`).catch((error) => {
    if (error.status !== 404) throw error;
  });
}

/** Returns the slots of `day` after midnight as devices get them: without the loads that the next day has replaced. */
function listOvernightSlots(day, nextSchedule) {
  return nextSchedule.slots.flatMap((served) => {
    const own = day?.slots.find((slot) => slot.start <= served.start && served.start < slot.end);
    if (!own) return [];
    const setpoints = Object.entries(own.setpoints ?? {});
    const isServed = ([name, value]) => served.setpoints?.[name] === value;
    const replacedWatts = setpoints.filter((setpoint) => isDeferrable(setpoint[0]) && !isServed(setpoint))
      .reduce((sum, [, value]) => sum + value, 0);
    return [{ ...served, watts: own.watts - replacedWatts, setpoints: Object.fromEntries(setpoints.filter(isServed)) }];
  });
}

async function fetchOverview() {
  const status = await fetchJson("status");
  const agentId = session.agentId ?? status.agent_ids[0];
  const today = status.time.slice(0, 10);
  const requestedDate = location.hash.slice(1);
  const isValid = /^\d{4}-\d\d-\d\d$/.test(requestedDate) && Date.parse(requestedDate) > 0;
  const date = isValid ? addDays(requestedDate, 0) : addDays(today, 1);
  const planning = await fetchJson(`${getAgentPath(agentId)}/planning/${date}`);
  const [{ devices }, privacy, meter, day, currentDay, schedule, nextSchedule] = await Promise.all([
    fetchJson(`${getAgentPath(agentId)}/devices`),
    fetchJson(`${getAgentPath(agentId)}/privacy`),
    fetchMeter(agentId, date),
    fetchDay(agentId, date),
    date > today ? fetchDay(agentId, today) : undefined,
    ...[date, addDays(date, 1)].map((scheduleDate) => fetchJson(`${getAgentPath(agentId)}/schedule?date=${scheduleDate}`)),
  ]);
  const slots = [...schedule.slots, ...listOvernightSlots(day, nextSchedule)]
    .map((slot) => ({ ...slot, start: Date.parse(slot.start), end: Date.parse(slot.end) }));
  // After a lost disk, a day has the instruction from the ledger's backup but no plans.
  const isOptedOut = (day?.plans.length > 0 ? day : await fetchJson(getOptOutPath({ agentId, date }))).opted_out;
  // The history reads every stored date from disk, so it is not polled.
  const historyKey = JSON.stringify([agentId, today, date, status.connected, day?.instruction.confirmed_at]);
  const history = session.overview?.historyKey === historyKey
    ? session.overview.history
    : (await fetchJson(`${getAgentPath(agentId)}/days`)).days.filter((past) => past.date < today);
  return { status, agentId, today, date, planning, devices, privacy, meter, day, currentDay, slots, isOptedOut, historyKey, history };
}

/** Names the failed choices that the displayed day does not show. */
function listOtherFailures(overview) {
  return Object.values(session.optOutRequests ?? {})
    .filter((request) => request.failure && getOptOutPath(request) !== getOptOutPath(overview))
    .map(({ agentId, date }) => `The choice of home ${agentId} for ${formatTime(date, "UTC", { dateStyle: "full" })} is not confirmed. Open that day and try again.`);
}

function renderStatus(overview) {
  const { status, agentId } = overview;
  const hasChoice = status.agent_ids.length > 1;
  updateChildren("home", [hasChoice ? "Home" : `Home ${agentId}`]);
  getElement("agent").hidden = !hasChoice;
  updateChildren("agent", status.agent_ids.map((id) => createElement("option", { value: id }, id)));
  updateChildren("connection", [createBadge(status.connected ? "connected" : "not_connected")]);
  const connectionWarning = REFUSALS[status.refusal] ?? (!status.connected && DISCONNECTED);
  updateChildren("host-warnings", [connectionWarning, ...status.warnings, ...listOtherFailures(overview)].filter(Boolean)
    .map((text) => createElement("li", {}, createElement("p", {}, text))));
}

function renderHistory({ history, date }) {
  const movedCount = history.filter((day) => day.default === false || day.moved_earlier).length;
  updateChildren("history-summary", [history.length === 0
    ? "None yet."
    : `Moved on ${movedCount} of ${formatCount(history.length, "day")}. The burden is 0% for your default plan and 100% for your least comfortable one, or for any other if all have the same cost.`]);
  getElement("history").hidden = history.length === 0;
  updateChildren("history-rows", history.map((day) => createElement("tr", {}, ...[
    createElement("a", { href: `#${day.date}`, ariaCurrent: String(day.date === date) },
      formatTime(day.date, "UTC", { weekday: "short", day: "numeric", month: "short" })),
    day.opted_out ? createBadge("opted_out") : formatPlanName(day, day.plan_index),
    formatPercent(day.burden, 0),
  ].map((cell) => createElement("td", {}, cell)))));
}

/** Each choice has its own button, so a repeated tap changes nothing. Disabling one would drop the focus. */
function renderOptOut(overview) {
  const { status, today, date, day, isOptedOut } = overview;
  const request = session.optOutRequests?.[getOptOutPath(overview)];
  const isUnconfirmed = request !== undefined && request.isOptedOut !== isOptedOut;
  getElement("choice").hidden = date < today
    || (!day && (status.refusal === "revoked" || date > addDays(today, MAX_OPT_OUT_DAYS_AHEAD)));
  getElement("take-part").ariaPressed = String(!isOptedOut);
  getElement("opt-out").ariaPressed = String(isOptedOut);
  getElement("opt-out-note").classList.toggle("failure", isUnconfirmed && Boolean(request.failure));
  updateChildren("opt-out-note", [isUnconfirmed ? request.failure ?? "Saving…" : describeOptOut(overview)]);
}

function renderTodayNotice({ currentDay, status, today }) {
  const isChanged = isChangedByAmendment(currentDay);
  Object.assign(getElement("today-notice"), { hidden: !isChanged, href: `#${today}` });
  updateChildren("today-notice",
    isChanged ? [`Today's plan changed ${formatMoment(currentDay.last_change.changed_at, status)}. See what changed ›`] : []);
}

function renderOverview(overview) {
  const { status, date, day } = overview;
  const hasSignedIn = getElement("content").hidden;
  getElement("content").hidden = false;
  renderStatus(overview);
  renderDevices(overview);
  const name = findDayName(date, status) ?? formatTime(date, "UTC", { weekday: "long" });
  updateChildren("title", [name[0].toUpperCase() + name.slice(1)]);
  updateChildren("subtitle", [formatTime(date, "UTC", { dateStyle: "full" })]);
  renderTodayNotice(overview);
  renderSummary(overview);
  getElement("day").hidden = !day;
  if (day) renderDetails(day, status, session.comparedIndex);
  renderMeter(overview);
  renderOptOut(overview);
  renderHistory(overview);
  renderPrivacy(overview);
  if (hasSignedIn) getElement("title").focus({ preventScroll: true });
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
  // A hidden page resumes when it becomes visible.
  pollTimer = setTimeout(() => (document.hidden && session.overview) || pollHost(), POLL_MILLIS);
  showStaleness(result.reason?.message);
  if (result.reason?.status === 401) signOut(`Not signed in: ${result.reason.message}.`);
  if (result.value) {
    session.overview = result.value;
    // The host's state now answers a request that succeeded, or that failed only in its response.
    const path = getOptOutPath(result.value);
    const request = session.optOutRequests?.[path];
    if (request?.isSaved || (request?.failure && request.isOptedOut === result.value.isOptedOut)) delete session.optOutRequests[path];
    renderOverview(result.value);
  }
}

/** Sends the requests for one day one after another, so that its last choice wins. */
function setOptOut(isOptedOut) {
  // The overview is still that of the previous home until the chosen one's has arrived.
  const request = { agentId: session.agentId ?? session.overview.agentId, date: session.overview.date, isOptedOut };
  const path = getOptOutPath(request);
  const requests = session.optOutRequests ??= {};
  const previous = requests[path];
  requests[path] = request;
  renderOptOut(session.overview);
  request.completion = Promise.resolve(previous?.completion).then(async () => {
    if (session.optOutRequests?.[path] !== request) return;
    try {
      await fetchResponse(path, isOptedOut ? "PUT" : "DELETE");
      request.isSaved = true;
    } catch (error) {
      request.failure = `Your choice is not confirmed: ${error.message}.${error.status === 400 ? "" : " Try again."}`;
    }
    if (session.overview) renderOptOut(session.overview);
    pollHost();
  });
}

/** The request's key is stored first, so that this browser can repeat an exchange whose response is lost. */
async function exchangeEnrollmentToken() {
  const requestKey = TOKEN_STORAGE.getItem(SIGN_IN_KEY) ?? crypto.getRandomValues(new Uint32Array(4)).join("-");
  TOKEN_STORAGE.setItem(SIGN_IN_KEY, requestKey);
  return (await (await fetchResponse("sign-in", "POST", { "Idempotency-Key": requestKey })).json()).api_token;
}

/** Replaces a stored enrollment token, which works once, with the home's API token. */
async function completeSignIn() {
  // Mail clients insert line breaks and invisible characters into a long token.
  const token = TOKEN_STORAGE.getItem(TOKEN_KEY)?.replace(/[^!-~]/g, "");
  if (token !== undefined) TOKEN_STORAGE.setItem(TOKEN_KEY, token);
  try {
    if (token?.startsWith(ENROLLMENT_TOKEN_PREFIX)) {
      TOKEN_STORAGE.setItem(TOKEN_KEY, await exchangeEnrollmentToken());
      TOKEN_STORAGE.removeItem(SIGN_IN_KEY);
    }
    pollHost();
  } catch (error) {
    signOut(`Not signed in: ${error.message}.`);
  }
}

/** Signs in with the token of a link, and removes it from the address bar. */
function openLocation() {
  if (location.hash.startsWith(LINK_PREFIX)) {
    signOut("");
    TOKEN_STORAGE.setItem(TOKEN_KEY, new URLSearchParams(location.hash.slice(1)).get("token"));
    history.replaceState(null, "", location.pathname);
  }
  completeSignIn();
}

function signOut(message) {
  clearSession(message);
  session = {};
  pollHost();
}

// Listeners are on the document, because signing out replaces the content.
const ACTIONS = {
  ...DEVICE_ACTIONS,
  downloadStatement,
  signOut: () => signOut(""),
  changeDay: (dayCount) => { location.hash = addDays(session.overview.date, Number(dayCount)); },
  setOptOut: (value) => setOptOut(value === "true"),
};
document.addEventListener("click", ({ target }) => ACTIONS[target.dataset.action]?.(target.value, target));
document.addEventListener("change", ({ target }) => {
  if (target.id === "agent") {
    Object.assign(session, { agentId: target.value, comparedIndex: undefined });
    closeDeviceForm();
    pollHost();
  } else if (target.id === "floor") {
    setFloor(Number(target.value));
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
  // A link to a day is replaced or hidden once that day is shown.
  if (document.activeElement.matches("a")) getElement("title").focus({ preventScroll: true });
  openLocation();
});
// Another tab has signed out, or in with another token.
addEventListener("storage", () => location.reload());
listenForSignIn(completeSignIn);
openLocation();
