// Signs in and polls the ledger's API, which serves committed rounds only.

const ACTIVE_POLL_MILLIS = 1000;
const IDLE_POLL_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 15000;
const RUN_PAGE_SIZE = 14;
const TOKEN_KEY = "treeplan-token";

let runLimit = RUN_PAGE_SIZE;
let cachedRounds = [];
let clockOffsetMillis = 0;
let pollTimer;
let pollGeneration = 0;

async function fetchJson(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  }).catch(() => {
    throw new Error("this replica does not respond; open the dashboard of another replica");
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status });
  // The ledger's clock decides the cutoff, not the browser's.
  clockOffsetMillis = Date.parse(response.headers.get("Date")) - Date.now() || 0;
  return body;
}

/** Fetches only the rounds that are not cached, and drops those that are newer than `run`. */
async function fetchRounds(run) {
  if (!run || run.latest_round === null) return [];
  const known = cachedRounds.filter((round) => round.run === run.id);
  const from = (known.at(-1)?.round ?? -1) + 1;
  const path = `runs/${encodeURIComponent(run.id)}/rounds?from=${from}`;
  const added = from > run.latest_round ? [] : (await fetchJson(path)).rounds;
  return [...known, ...added].filter((round) => round.round <= run.latest_round);
}

async function fetchOverview() {
  const [{ runs }, schedule] =
    await Promise.all([fetchJson(`runs?limit=${runLimit}`), fetchJson("schedule")]);
  const selectedId = location.hash.slice(1);
  const run = selectedId ? await fetchJson(`runs/${encodeURIComponent(selectedId)}`) : runs[0];
  return { runs, schedule, run, rounds: await fetchRounds(run) };
}

function createBadge(state) {
  return createElement("span", { className: `badge ${state}` }, state.replaceAll("_", " "));
}

function renderRows(id, rows) {
  const createCell = (cell) => createElement("td", {}, cell);
  updateChildren(id, rows.map((row) => createElement("tr", {}, ...row.map(createCell))));
}

function renderHealth(run) {
  const tree = run.tree;
  renderRows("homes", [
    ["Joined", formatNumber(run.joined_count)],
    ["Joined, but offline", formatNumber(tree.offline_count)],
    ["Waiting to be counted", formatNumber(run.waiting_count)],
    ["At the standard profile", formatNumber(run.agent_count - run.joined_count)],
  ]);
  renderRows("tree", tree.root_agent_id === null ? [["No report from a root"]] : [
    ["Healthy cohorts", `${tree.cohort_count - tree.failed_cohort_count} of ${tree.cohort_count}`],
    ["Root agent", `${tree.root_agent_id} (epoch ${tree.epoch})`],
    ["Iterations", `${formatNumber(tree.iteration_count)}${tree.converged ? ", converged" : ""}`],
    ["Reply latency", formatDuration(tree.latency_micros / 1000)],
  ]);
}

function renderSchedule({ schedule, next_run: next, time_zone: timeZone, problem }) {
  renderRows("schedule", schedule ? [
    ["Next delivery day", formatTime(next.date, "UTC", { dateStyle: "medium" })],
    ["Opens", formatTime(next.open_at, timeZone)],
    ["Starts", formatTime(next.start_at, timeZone)],
    ["Cutoff", formatTime(next.cutoff, timeZone)],
    ...(problem ? [["Cannot open", problem]] : []),
  ] : [["Not set", createElement("code", {}, "treeplan schedule set")]]);
}

function renderHistory(runs, selected) {
  const isReplaced = (run, index) =>
    runs.slice(0, index).some((newer) => newer.date === run.date && newer.state === "final");
  renderRows("runs", runs.map((run, index) => [
    createElement("a", { href: `#${run.id}`, ariaCurrent: run.id === selected.id }, run.id),
    createBadge(isReplaced(run, index) ? "replaced" : run.state),
    `${formatNumber(run.joined_count)} of ${formatNumber(run.agent_count)}`,
    formatPower(run.baseline_peak_watts),
    formatPower(run.peak_watts),
    formatSavedShare(run),
    formatPercent(run.certified_gap, 2),
  ]));
  getElement("more-runs").hidden = runs.length < runLimit;
}

function renderOverview({ runs, schedule, run, rounds }) {
  cachedRounds = rounds;
  getElement("no-runs").hidden = Boolean(run);
  getElement("run").hidden = !run;
  renderSchedule(schedule);
  if (run) {
    renderRun(run, rounds, Date.now() + clockOffsetMillis);
    renderHealth(run);
    renderHistory(runs, run);
  }
}

function showError(message) {
  updateChildren("error", [message]);
  getElement("error").hidden = !message;
}

/** Starts a polling loop, which supersedes the previous one. */
async function pollLedger() {
  clearTimeout(pollTimer);
  const generation = ++pollGeneration;
  const isSignedIn = sessionStorage.getItem(TOKEN_KEY) !== null;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = getElement("content").hidden = !isSignedIn;
  getElement("follow").hidden = !location.hash;
  if (!isSignedIn) return;

  const [{ value: overview, reason: error }] = await Promise.allSettled([fetchOverview()]);
  if (generation !== pollGeneration) return;
  if (error?.status === 401) {
    signOut(`Not signed in: ${error.message}.`);
    return;
  }
  showError(error ? `Not up to date: ${error.message}.` : "");
  getElement("content").classList.toggle("stale", Boolean(error));
  const isIdle = overview && !["joining", "optimizing"].includes(overview.run?.state);
  pollTimer = setTimeout(pollLedger, isIdle ? IDLE_POLL_MILLIS : ACTIVE_POLL_MILLIS);
  if (overview) renderOverview(overview);
  refreshReplicas();
}

/** Separate from the overview: it works without a quorum, and waits for unreachable replicas. */
async function refreshReplicas() {
  const table = getElement("replicas");
  if (table.ariaBusy === "true") return;
  table.ariaBusy = true;
  const { replicas } = await fetchJson("replicas").catch(() => ({ replicas: [] }));
  table.ariaBusy = false;
  renderRows("replicas",
    replicas.map((replica) => [new URL(replica.url).host, createBadge(replica.state)]));
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  showError(message);
  pollLedger();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  pollLedger();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("more-runs").addEventListener("click", () => {
  runLimit *= 2;
  pollLedger();
});
addEventListener("hashchange", pollLedger);
pollLedger();
