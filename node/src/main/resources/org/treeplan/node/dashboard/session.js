// Sign-in, requests and error display of a live page, which defines TOKEN_STORAGE and NO_RESPONSE.

const SLOW_POLL_MILLIS = 2500;
const REQUEST_TIMEOUT_MILLIS = 15000;
const TOKEN_KEY = "treeplan-token";

const emptyContent = getElement("content").cloneNode(true);

let clockOffsetMillis = 0;

async function fetchResponse(path, method = "GET", headers = {}, body = undefined) {
  const response = await fetch(`v1/${path}`, {
    method,
    body,
    headers: { Authorization: `Bearer ${TOKEN_STORAGE.getItem(TOKEN_KEY)}`, ...headers },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    cache: "no-store",
  }).catch(() => {
    throw new Error(NO_RESPONSE);
  });
  if (!response.ok) {
    throw Object.assign(new Error((await response.json()).detail), { status: response.status });
  }
  // The server's clock decides the cutoff, not the browser's. The header has whole seconds.
  const offsetMillis = Date.parse(response.headers.get("Date")) - Date.now();
  if (Math.abs(offsetMillis - clockOffsetMillis) > 1500) clockOffsetMillis = offsetMillis;
  return response;
}

async function fetchJson(path) {
  return (await fetchResponse(path)).json();
}

async function downloadFile(path, fileName) {
  try {
    const href = URL.createObjectURL(await (await fetchResponse(path)).blob());
    createElement("a", { href, download: fileName }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    alert(`The download failed: ${error.message}.`);
  }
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

/** Shows the form or the sign-out button, and returns whether there is a token. */
function renderSignIn() {
  const isSignedIn = TOKEN_STORAGE.getItem(TOKEN_KEY) !== null;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  return isSignedIn;
}

/** Removes the token, and all that the page has shown with it. */
function clearSession(message) {
  TOKEN_STORAGE.removeItem(TOKEN_KEY);
  destroyCharts();
  getElement("content").replaceWith(emptyContent.cloneNode(true));
  document.title = "Treeplan";
  showError(message);
}

function listenForSignIn(onSignIn) {
  getElement("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    TOKEN_STORAGE.setItem(TOKEN_KEY, getElement("token").value.trim());
    event.target.reset();
    showError("");
    onSignIn();
  });
}
