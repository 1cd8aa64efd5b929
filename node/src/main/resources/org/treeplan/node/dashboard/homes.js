// The list of homes. The replica filters it, so the page holds only the rows that it shows.

const HOME_PAGE_SIZE = 10;
const MAX_HOME_ROWS = 640;

/** Returns the query of the list's controls. Each filter option's value is a query string. */
function createHomeQuery() {
  const query = new URLSearchParams(getElement("home-filter").value);
  query.set("search", getElement("home-search").value);
  query.set("sort", getElement("home-sort").value);
  const missedDays = Math.ceil(getElement("home-missed-days").valueAsNumber);
  if (missedDays > Number(query.get("missed_days"))) query.set("missed_days", missedDays);
  return query;
}

function renderHomes(agents, timeZone) {
  const hasMore = agents.length > session.homeLimit;
  const isAtLimit = hasMore && session.homeLimit >= MAX_HOME_ROWS;
  renderRows("home-rows", agents.slice(0, session.homeLimit).map((agent) => [
    agent.agent_id,
    createBadge(agent.status),
    agent.last_seen ? formatTime(agent.last_seen, timeZone) : MISSING,
    formatNumber(agent.missed_days),
    agent.version ?? MISSING,
    agent.reason,
  ]));
  getElement("more-homes").hidden = !hasMore || isAtLimit;
  const limitNote = isAtLimit ? "More homes match. Narrow the search, or download the CSV." : "";
  updateChildren("home-note", [agents.length === 0 ? "No home matches." : limitNote]);
}

/** Returns why `run` has no statuses to list, if so. The API lists a home as offline until it answers. */
function describeEmptyList(run) {
  if (run.state === "discarded") return "A discarded run has counted no home.";
  const awaitsAnswers = run.state === "joining" && run.status_counts.offline === run.agent_count
    && !run.warnings.some((warning) => warning.code === "offline");
  return awaitsAnswers ? "No home has answered this run yet." : undefined;
}

async function refreshHomes() {
  const owner = session;
  const { run } = owner.overview;
  const query = `${createHomeQuery()}&details=true&limit=${owner.homeLimit + 1}`;
  const path = `${getRunPath(run.id)}/agents?${query}`;
  const emptyNote = describeEmptyList(run);
  if (emptyNote) {
    renderHomes([], run.time_zone);
    updateChildren("home-note", [emptyNote]);
    owner.pendingHomePath = null;
    return;
  }
  if (owner.isReadOnly || owner.pendingHomePath === path) return;
  owner.pendingHomePath = path;
  const [{ value, reason: error }] = await Promise.allSettled([fetchJson(path)]);
  if (owner !== session || owner.pendingHomePath !== path) return;
  owner.pendingHomePath = null;
  owner.isReadOnly = getElement("home-view").hidden = error?.status === 403;
  renderHomes(value?.agents ?? [], run.time_zone);
  if (error) {
    const cause = owner.isReadOnly ? "it needs an operator token" : error.message;
    updateChildren("home-note", [`The list is not available: ${cause}.`]);
  }
}

function filterHomes() {
  session.homeLimit = HOME_PAGE_SIZE;
  refreshHomes();
}

function showHomes(status) {
  getElement("home-filter").value = `status=${status}`;
  ["home-search", "home-missed-days"].forEach((id) => { getElement(id).value = ""; });
  filterHomes();
  focusElement("home-list");
}

function showMoreHomes() {
  session.homeLimit *= 4;
  refreshHomes();
}

function downloadHomes() {
  const { id } = session.overview.run;
  downloadFile(`${getRunPath(id)}/agents.csv?${createHomeQuery()}`, `homes-${id}.csv`);
}
