// Signs in and polls the ledger's API, which serves committed rounds only.

const ACTIVE_POLL_MILLIS = 1000;
const IDLE_POLL_MILLIS = 2000;
const RUN_PAGE_SIZE = 14;
const TOKEN_STORAGE = sessionStorage;
const NO_RESPONSE = "this replica does not respond; open the dashboard of another replica";

/** All that was fetched with the current token. Signing out replaces it. */
let session = createSession();
let pollTimer;
let pollGeneration = 0;

function createSession() {
  return { runLimit: RUN_PAGE_SIZE, homeLimit: HOME_PAGE_SIZE, replicas: [], replicaWarnings: [] };
}

function getRunPath(id) {
  return `runs/${encodeURIComponent(id)}`;
}

/** After a restore, a new run can have the id of a lost one. */
function isDisplayedRun(run) {
  const displayed = session.overview?.run;
  return run?.id === displayed?.id && run?.started_at === displayed?.started_at;
}

/** Fetches only the rounds that are not cached, and drops those that are newer than `run`. */
async function fetchRounds(run) {
  if (!run || run.latest_round === null) return [];
  const known = isDisplayedRun(run) ? session.overview.rounds : [];
  const from = (known.at(-1)?.round ?? -1) + 1;
  const path = `${getRunPath(run.id)}/rounds?from=${from}`;
  const added = from > run.latest_round ? [] : (await fetchJson(path)).rounds;
  const rounds = [...known, ...added].filter((round) => round.round <= run.latest_round);
  // A listing has no node totals, and only those of the last round are drawn.
  const needsNodes = (round) => run.nodes.length > 0 && !round.nodes && round.round === run.latest_round;
  return Promise.all(rounds.map((round) =>
    (needsNodes(round)
      ? fetchJson(`${getRunPath(run.id)}/rounds/${round.round}`).then((whole) => ({ nodes: [], ...whole }))
      : round)));
}

/** Fetches the totals that `run` is compared with. */
async function fetchReferences(run) {
  if (!run || run.latest_round === null) return {};
  const [baseline, amendedRound] = await Promise.all([
    fetchJson(`${getRunPath(run.id)}/baseline`),
    run.amends && fetchJson(`${getRunPath(run.amends)}/rounds/latest`),
  ]);
  return { baseline, amendedRound };
}

async function fetchOverview() {
  const [{ runs }, { runs: currentRuns }, schedule, { versions }] = await Promise.all(
    [`runs?limit=${session.runLimit}&rolling=${session.showsRolling ? "all" : "current"}`, "current-runs", "schedule", "versions"].map(fetchJson));
  const selectedId = location.hash.slice(1);
  const newest = runs.find((other) => !other.dry_run && other.state !== "discarded") ?? runs[0];
  const run = selectedId ? await fetchJson(getRunPath(selectedId)) : newest;
  const [rounds, references] = await Promise.all([fetchRounds(run), fetchReferences(run)]);
  return { runs, currentRuns, schedule, versions, run, rounds, references };
}

function renderOverview({ runs, currentRuns, schedule, versions, run, rounds, references }) {
  getElement("content").hidden = false;
  getElement("no-runs").hidden = Boolean(run);
  ["run", "home-list", "savings", "delivery"].forEach((id) => { getElement(id).hidden = !run; });
  renderSchedule(schedule);
  renderVersions(versions);
  renderWarnings(session);
  if (run) {
    renderCurrentRuns(currentRuns, run);
    renderRun(run, rounds, createLiveDisplay(run, references));
    renderHealth(run);
    renderHistory(runs, run, session);
    refreshHomes();
    refreshSavings();
    refreshDelivery();
  }
  if (session.hasNavigated) focusElement("title");
  session.hasNavigated = false;
}

function createLiveDisplay(run, references) {
  const formatSlot = (slot) =>
    formatClockTime(Date.parse(run.day_start) + slot * run.slot_seconds * 1000, run.time_zone);
  const subtitle = [
    `Run ${run.id}`,
    run.amends && `amendment of ${run.amends}`,
    run.frozen_slot_count > 0 && `frozen until ${formatSlot(run.frozen_slot_count)}`,
    run.gate_closure && run.gate_closure !== run.start_at && `gate closure ${formatClockTime(Date.parse(run.gate_closure), run.time_zone)}`,
    `minimizes ${run.cost}`,
    run.time_zone,
    run.opened_by && `opened by ${run.opened_by}`,
  ];
  return {
    ...references,
    title: formatTime(run.day_start, run.time_zone, { dateStyle: "full" }),
    subtitle: subtitle.filter(Boolean).join(" · "),
    gap: { label: "Certified gap", text: formatPercent(run.certified_gap, 2) },
    slotLabel: "Time",
    formatSlot,
    formatPower,
    nowMillis: Date.now() + clockOffsetMillis,
  };
}

/** Starts a polling loop, which supersedes the previous one. */
async function pollLedger() {
  clearTimeout(pollTimer);
  const generation = ++pollGeneration;
  getElement("follow").hidden = !location.hash;
  if (!renderSignIn()) return;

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
    if (!isDisplayedRun(overview.run)) destroyCharts();
    if (overview.run?.date !== session.overview?.run?.date) Object.assign(session, { deliveryOffset: 0, monthOffset: 0 });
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
  const { run, rounds, references } = session.overview ?? {};
  if (run) renderTiles(run, rounds, createLiveDisplay(run, references));
}

function signOut(message) {
  clearSession(message);
  session = createSession();
  pollLedger();
}

// Listeners are on the document, because signing out replaces the content.
const ACTIONS = {
  signOut: () => signOut(""),
  showMoreRuns: () => {
    session.runLimit *= 2;
    pollLedger();
  },
  toggleRolling: () => {
    session.showsRolling = !session.showsRolling;
    pollLedger();
  },
  showHomes,
  showMoreHomes,
  downloadHomes,
  changeMonth,
  changeDeliveryDay,
};
document.addEventListener("click", ({ target }) => ACTIONS[target.dataset.action]?.(target.value));
document.addEventListener("input", ({ target }) => target.closest("#home-list") && filterHomes());
listenForSignIn(pollLedger);
addEventListener("hashchange", () => {
  session.hasNavigated = true;
  pollLedger();
});
setInterval(updateCountdown, 1000);
pollLedger();
