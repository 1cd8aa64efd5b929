// Signs in and polls the ledger's API, which serves committed rounds only.

const ACTIVE_POLL_MILLIS = 1000;
const IDLE_POLL_MILLIS = 2000;
const SLOW_POLL_MILLIS = 2500;
const REQUEST_TIMEOUT_MILLIS = 15000;
const RUN_PAGE_SIZE = 14;
const TOKEN_KEY = "treeplan-token";
const NO_RESPONSE = "this replica does not respond; open the dashboard of another replica";

const emptyContent = getElement("content").cloneNode(true);

/** All that was fetched with the current token. Signing out replaces it. */
let session = createSession();
let clockOffsetMillis = 0;
let pollTimer;
let pollGeneration = 0;

function createSession() {
  return { runLimit: RUN_PAGE_SIZE, homeLimit: HOME_PAGE_SIZE, replicas: [], replicaWarnings: [] };
}

async function fetchResponse(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    cache: "no-store",
  }).catch(() => {
    throw new Error(NO_RESPONSE);
  });
  if (!response.ok) {
    throw Object.assign(new Error((await response.json()).detail), { status: response.status });
  }
  // The ledger's clock decides the cutoff, not the browser's. The header has whole seconds.
  const offsetMillis = Date.parse(response.headers.get("Date")) - Date.now();
  if (Math.abs(offsetMillis - clockOffsetMillis) > 1500) clockOffsetMillis = offsetMillis;
  return response;
}

async function fetchJson(path) {
  return (await fetchResponse(path)).json();
}

function getRunPath(id) {
  return `runs/${encodeURIComponent(id)}`;
}

/** Fetches only the rounds that are not cached, and drops those that are newer than `run`. */
async function fetchRounds(run) {
  if (!run || run.latest_round === null) return [];
  const known = session.overview?.rounds.filter((round) => round.run === run.id) ?? [];
  const from = (known.at(-1)?.round ?? -1) + 1;
  const path = `${getRunPath(run.id)}/rounds?from=${from}`;
  const added = from > run.latest_round ? [] : (await fetchJson(path)).rounds;
  return [...known, ...added].filter((round) => round.round <= run.latest_round);
}

async function fetchOverview() {
  const [{ runs }, schedule, { versions }] =
    await Promise.all([`runs?limit=${session.runLimit}`, "schedule", "versions"].map(fetchJson));
  const selectedId = location.hash.slice(1);
  const run = selectedId ? await fetchJson(getRunPath(selectedId)) : runs[0];
  return { runs, schedule, versions, run, rounds: await fetchRounds(run) };
}

function renderOverview({ runs, schedule, versions, run, rounds }) {
  getElement("content").hidden = false;
  getElement("no-runs").hidden = Boolean(run);
  ["run", "home-list", "savings"].forEach((id) => { getElement(id).hidden = !run; });
  renderSchedule(schedule);
  renderVersions(versions);
  renderWarnings(session);
  if (run) {
    renderRun(run, rounds, createLiveDisplay(run));
    renderHealth(run);
    renderHistory(runs, run, session.runLimit);
    refreshHomes();
    refreshSavings();
  }
  if (session.hasNavigated) focusElement("title");
  session.hasNavigated = false;
}

function createLiveDisplay(run) {
  return {
    title: formatTime(run.day_start, run.time_zone, { dateStyle: "full" }),
    subtitle: `Run ${run.id} · minimizes ${run.cost} · ${run.time_zone}`,
    gap: { label: "Certified gap", text: formatPercent(run.certified_gap, 2) },
    slotLabel: "Time",
    formatSlot: (slot) =>
      formatClockTime(Date.parse(run.day_start) + slot * run.slot_seconds * 1000, run.time_zone),
    formatPower,
    nowMillis: Date.now() + clockOffsetMillis,
  };
}

function showError(message) {
  updateChildren("error", [message]);
  getElement("error").hidden = !message;
}

/** Marks the figures as outdated because of `cause`, or as current without one. */
function showStaleness(cause) {
  showError(cause ? `Not up to date: ${cause}.` : "");
  getElement("content").classList.toggle("stale", Boolean(cause));
}

/** Starts a polling loop, which supersedes the previous one. */
async function pollLedger() {
  clearTimeout(pollTimer);
  const generation = ++pollGeneration;
  const isSignedIn = sessionStorage.getItem(TOKEN_KEY) !== null;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  getElement("follow").hidden = !location.hash;
  if (!isSignedIn) return;

  refreshReplicas();
  if (getElement("error").hidden) {
    pollTimer = setTimeout(showStaleness, SLOW_POLL_MILLIS, "waiting for this replica's response");
  }
  const [{ value: overview, reason: error }] = await Promise.allSettled([fetchOverview()]);
  if (generation !== pollGeneration) return;
  clearTimeout(pollTimer);
  if (error?.status === 401) {
    signOut(`Not signed in: ${error.message}.`);
    return;
  }
  showStaleness(error?.message);
  const isIdle = overview && !["joining", "optimizing"].includes(overview.run?.state);
  pollTimer = setTimeout(pollLedger, isIdle ? IDLE_POLL_MILLIS : ACTIVE_POLL_MILLIS);
  if (overview) {
    session.overview = overview;
    renderOverview(overview);
  }
}

/** Separate from the overview: it works without a quorum, and waits for unreachable replicas. */
async function refreshReplicas() {
  const owner = session;
  if (owner.isPollingReplicas) return;
  const showReplicas = ({ replicas, warnings }) => {
    if (owner !== session || replicas.length === 0) return;
    Object.assign(session, { replicas, replicaWarnings: warnings });
    getElement("content").hidden = false;
    renderReplicas(replicas);
    renderWarnings(session);
  };
  // The addresses stay, because the operator needs them when this replica fails.
  const unknown =
    { replicas: owner.replicas.map(({ url }) => ({ url, state: "unknown" })), warnings: [] };
  const timer = setTimeout(showReplicas, 2 * SLOW_POLL_MILLIS, unknown);
  owner.isPollingReplicas = true;
  const listing = await fetchJson("replicas").catch(() => unknown);
  owner.isPollingReplicas = false;
  clearTimeout(timer);
  showReplicas(listing);
}

function updateCountdown() {
  const { run, rounds } = session.overview ?? {};
  if (run) renderTiles(run, rounds, createLiveDisplay(run));
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  session = createSession();
  destroyCharts();
  getElement("content").replaceWith(emptyContent.cloneNode(true));
  document.title = "Treeplan";
  showError(message);
  pollLedger();
}

// Listeners are on the document, because signing out replaces the content.
const ACTIONS = {
  signOut: () => signOut(""),
  showMoreRuns: () => {
    session.runLimit *= 2;
    pollLedger();
  },
  showHomes,
  showMoreHomes,
  downloadHomes,
  changeMonth,
};
document.addEventListener("click", ({ target }) => ACTIONS[target.dataset.action]?.(target.value));
document.addEventListener("input", ({ target }) => target.closest("#home-list") && filterHomes());
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  showError("");
  pollLedger();
});
addEventListener("hashchange", () => {
  session.hasNavigated = true;
  pollLedger();
});
setInterval(updateCountdown, 1000);
pollLedger();
