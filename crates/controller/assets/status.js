// Polls the Admin API and redraws. The server searches, sorts and pages, so the size of a response does not
// grow with the number of databases. Values reach the page only as text nodes.

import { CAUSES, createChart, createTimeAxis, formatTime, getSizeRank } from "./charts.js";

const PAGE_SIZE = 25;
const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_BLOCKER_COUNT = 10;
const MAX_STATEMENT_COUNT = 5;
const MAX_EVENT_COUNT = 20;
const MAX_DOWN_NODE_COUNT = 5;

const getElement = (id) => document.getElementById(id);
/** The cursors of the pages from the second to the current one. */
let cursors = [];
let nextCursor;
let sortField = "name";
let shownName;
/** The query and the names of the rows on screen. */
let shownList = {};
let refreshCount = 0;
let refreshTimer;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child != null));
  return element;
}

const createState = (state) => createElement("span", { className: `state ${state}` }, state);
const createHandoffState = ({ state, error }) => createState(state === "completed" && error ? "failover" : state);
const createNote = (text) => text && createElement("p", { className: "muted" }, text);
const createCell = (content) => createElement("td", {}, content);
const createNumberCell = (value) => createElement("td", { className: "number" }, value?.toLocaleString());
const formatCount = (count, noun) => `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;

function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${milliseconds.toFixed(milliseconds < 10 ? 2 : 0)} ms`;
  if (milliseconds < 120_000) return `${(milliseconds / 1000).toFixed(1)} s`;
  if (milliseconds < 7_200_000) return `${Math.round(milliseconds / 60_000)} min`;
  return `${(milliseconds / 3_600_000).toFixed(1)} h`;
}

function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.max(0, units.findLastIndex((_, index) => byteCount >= 1024 ** index));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

/** Changes only the nodes that differ, so that a click in progress, the focus and a selection survive. */
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) patchChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const updateChildren = (id, children) => patchChildren(getElement(id), children);

function rejectToken() {
  forgetToken();
  throw new Error("That is not this cluster's admin token.");
}

async function fetchJson(path) {
  if (/[^ -~]/.test(sessionStorage.token)) rejectToken();
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const fetchWithTimeout = (url, options) => fetch(url, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const response = await fetchWithTimeout(`v1/${path}`, { headers }).catch(async () => {
    // The controller serves its files without the others.
    const cause = await fetchWithTimeout("status.css", { cache: "no-store" }).then(
      () => "This controller is up, but reaches no leader with a majority",
      () => "This controller does not answer",
    );
    throw new Error(`${cause}, so the page may be out of date.`);
  });
  if (response.status === 401) rejectToken();
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

const isUp = (node) => node.state === "up" || node.state === "draining";

/** Keeps the rows in their order while the user points at one, so that a click opens that database. */
async function fetchDatabases() {
  const query = buildListQuery().toString();
  const list = { query, ...(await fetchJson(`databases?${query}`)) };
  if (!isOrderHeld(query)) return list;
  const findDatabase = (name) => list.databases.find((it) => it.name === name) ?? fetchJson(`databases/${name}`);
  const results = await Promise.allSettled(shownList.names.map(findDatabase));
  // One of them has been deleted.
  if (results.some((result) => result.reason)) return { ...list, hasDeletion: true };
  return { ...list, databases: results.map((result) => result.value), isHeld: true };
}

function isOrderHeld(query) {
  return query === shownList.query && getElement("databases").matches(":hover, :has(:focus-visible)");
}

/** The catalog's state does not depend on acceptors, without a majority of which a writer answers nothing. */
function isStalled({ state, acceptors, next_acceptors }, nodes) {
  const lacksMajority = (ids) => 2 * nodes.filter((it) => ids.includes(it.id) && !isUp(it)).length >= ids.length;
  return state === "running" && [acceptors, next_acceptors ?? acceptors].some(lacksMajority);
}

function createDatabaseState(database, nodes) {
  if (!isStalled(database, nodes)) return createState(database.state);
  return Object.assign(createState("stalled"), { title: "No majority of its acceptors is up" });
}

function formatSize({ size, node }, nodes) {
  const actualSize = nodes.find(({ id }) => id === node)?.size ?? size;
  return actualSize === size ? size : `${actualSize} (${size} requested)`;
}

function drawDatabases({ query, databases, next_cursor, isHeld, hasDeletion }, nodes, selectedName) {
  // The pointer has arrived during the fetch.
  if (!isHeld && !hasDeletion && isOrderHeld(query)) return;
  shownList = { query, names: databases.map(({ name }) => name) };
  // The server's filter goes by the catalog's state.
  const omitsStalled = new URLSearchParams(query).get("state") === "running";
  const matches = databases.filter((database) => !(omitsStalled && isStalled(database, nodes)));
  const rows = matches.map((database) =>
    createElement(
      "tr",
      { ariaCurrent: database.name === selectedName ? "true" : null },
      createCell(createElement("a", { href: `#${database.name}` }, database.name)),
      ...[createDatabaseState(database, nodes), formatSize(database, nodes), database.node].map(createCell),
      ...[database.term, database.commit_lsn, database.session_count].map(createNumberCell),
      ...[database.running_request_count, database.requests_per_second].map(createNumberCell),
      createNumberCell(database.cpu_percent?.toFixed(1).concat("%")),
      createNumberCell(database.data_size_bytes === null ? null : formatBytes(database.data_size_bytes)),
      createCell(database.handoff && createHandoffState(database.handoff)),
    ),
  );
  updateChildren("databases", rows);
  nextCursor = next_cursor;
  getElement("previous").disabled = cursors.length === 0;
  getElement("next").disabled = !nextCursor;
  const offset = cursors.length * PAGE_SIZE;
  const range = `${offset + 1} to ${offset + databases.length}`;
  const stalledCount = databases.length - matches.length;
  const notes = [range, stalledCount && `${stalledCount} stalled and omitted`, isHeld && "order paused"];
  getElement("range").textContent = databases.length ? notes.filter(Boolean).join(" · ") : "No database matches.";
}

function formatLoad({ role, database_count, session_count }) {
  if (session_count !== null) return formatCount(session_count, "session");
  if (role === "gateway" || role === "controller") return null;
  return formatCount(database_count, role === "compute" ? "writer" : "database");
}

function drawNodes({ nodes }) {
  const rows = nodes.map((node) =>
    createElement(
      "tr",
      { title: node.address },
      ...[node.id, createState(node.state)].map(createCell),
      createNumberCell(formatLoad(node)),
      createCell([node.size, node.is_leader && "leader", ...node.notices].filter(Boolean).join("; ")),
    ),
  );
  updateChildren("nodes", rows);
  const upCount = nodes.filter(isUp).length;
  getElement("summary").textContent = `${upCount} of ${formatCount(nodes.length, "node")} up`;
  const downIds = nodes.filter(({ state }) => state === "down").map(({ id }) => id);
  const names = downIds.slice(0, MAX_DOWN_NODE_COUNT).join(", ") + (downIds.length > MAX_DOWN_NODE_COUNT ? ", …" : "");
  updateChildren("warning", downIds.length ? [new Text(`${formatCount(downIds.length, "node")} down: ${names}`)] : []);
}

/** One row for each phase, with a bar that starts where the previous phase's ends. */
function createTimeline(phases) {
  const totalMs = phases.reduce((sum, phase) => sum + phase.duration_ms, 0) || 1;
  let startMs = 0;
  const items = phases.map(({ name, duration_ms }) => {
    const bar = createElement("span", { className: "bar" });
    bar.style.marginLeft = `${(100 * startMs) / totalMs}%`;
    bar.style.width = `${(100 * duration_ms) / totalMs}%`;
    startMs += duration_ms;
    return createElement(
      "li",
      { className: name },
      createElement("span", {}, name),
      createElement("span", { className: "track" }, bar),
      createElement("span", { className: "number" }, formatDuration(duration_ms)),
    );
  });
  return createElement("ol", { className: "timeline" }, ...items);
}

function createBlockerList(blockers, sessions) {
  const items = blockers.slice(0, MAX_BLOCKER_COUNT).map(({ session_id, reason }) => {
    const session = sessions.find(({ id }) => id === session_id);
    const client = [session?.application_name, session?.client_address].filter(Boolean).join(" at ");
    return `Session ${session_id}${client && ` (${client})`}: ${reason.replace("_", " ")}`;
  });
  if (blockers.length > items.length) items.push(`and ${blockers.length - items.length} more`);
  return createElement("ul", {}, ...items.map((item) => createElement("li", {}, item)));
}

function describeOutcome({ requested_at_us, ended_at_us, freeze_ms, thaw_count }) {
  const sentences = [
    ended_at_us && `Ended after ${formatDuration((ended_at_us - requested_at_us) / 1000)}.`,
    freeze_ms !== null && `Requests were held for ${formatDuration(freeze_ms)}.`,
    thaw_count > 0 && `${formatCount(thaw_count, "earlier freeze")} undone.`,
  ];
  return sentences.filter(Boolean).join(" ") || null;
}

function createHandoff(handoff, sessions) {
  const move = handoff.from_node
    ? `${handoff.from_node} → ${handoff.to_node ?? handoff.size}`
    : `To ${handoff.size}, while stopped`;
  const time = new Date(handoff.requested_at_us / 1000).toLocaleString();
  return createElement(
    "article",
    {},
    createElement("div", { className: "toolbar" }, createElement("b", {}, move), createHandoffState(handoff)),
    createNote(`Handoff ${handoff.id} · ${(handoff.reason ?? handoff.requested_by).replace("_", " ")} · ${time}`),
    handoff.phases.length ? createTimeline(handoff.phases) : null,
    handoff.blocked_by.length ? createBlockerList(handoff.blocked_by, sessions) : null,
    ...[describeOutcome(handoff), handoff.hint, handoff.error].map(createNote),
  );
}

async function fetchDetails(name) {
  const path = `databases/${encodeURIComponent(name)}`;
  // This call needs cluster version 5.
  const totals = fetchJson(`${path}/statements`).catch((error) => ({ statements: [], error }));
  const paths = [path, ...["handoffs", "load", "events"].map((resource) => `${path}/${resource}`)];
  const [database, { handoffs }, load, { events }] = await Promise.all(paths.map(fetchJson));
  const { statements, unreachable_gateways = [], error } = await totals;
  const statementWarning = unreachable_gateways.length
    ? `These totals lack the part of each gateway that does not answer: ${unreachable_gateways.join(", ")}.`
    : (error?.message ?? "");
  const isBlocked = handoffs.some((handoff) => handoff.blocked_by.length > 0);
  const { sessions } = isBlocked ? await fetchJson(`${path}/sessions`) : { sessions: [] };
  return { database, handoffs, load, events, sessions, statements, statementWarning };
}

function createStatementRow({ query, total_time_ms, call_count, row_count, running_count }) {
  const numbers = [formatDuration(total_time_ms), call_count, row_count];
  const cell = createCell(query);
  if (running_count) cell.append(" ", createElement("span", { className: "state" }, `${running_count} running`));
  return createElement("tr", {}, ...numbers.map(createNumberCell), cell);
}

function createCaption(text, ...others) {
  return createElement("div", { className: "toolbar muted" }, createElement("span", {}, text), ...others);
}

function drawCharts({ samples, time_us }, events) {
  if (!samples.length) return updateChildren("charts", [createNote("No request in the last hour.")]);
  const axis = createTimeAxis(samples, events, time_us);
  const plot = (options) => createChart({ axis, samples, events, ...options });
  const rate = plot({
    label: "Requests per second",
    listParts: (sample) => [["rate", sample.requests_per_second]],
    describe: (sample) => `${sample.requests_per_second.toLocaleString()} requests/s`,
  });
  const listTimes = (sample) => CAUSES.map((cause) => [cause, sample.latency_ms_by_cause[cause]]);
  const latency = plot({
    label: "Latency by cause",
    listParts: listTimes,
    describe: (sample) => listTimes(sample).map(([cause, time]) => `${cause} ${formatDuration(time)}`).join(", "),
  });
  const size = plot({
    label: "Size",
    listParts: (sample) => [["size", getSizeRank(sample.size)]],
    describe: (sample) => sample.size,
    minScale: getSizeRank("large"),
  });
  const keys = CAUSES.map((cause) => createElement("span", { className: `key ${cause}` }, cause));
  updateChildren("charts", [
    createCaption(`Requests/s, up to ${Math.ceil(rate.scale).toLocaleString()}`),
    rate.element,
    createCaption(`Mean time in the writer, up to ${formatDuration(latency.scale)}`, ...keys),
    latency.element,
    createCaption("Size"),
    size.element,
    createCaption(formatTime(axis.startUs), createElement("span", {}, formatTime(axis.endUs))),
  ]);
}

function createEventRow({ time_us, kind, reason, duration_ms, blockers }) {
  const notes = [
    reason,
    duration_ms !== null && `took ${formatDuration(duration_ms)}`,
    blockers.length && `postponed by: ${blockers.join(", ").replaceAll("_", " ")}`,
  ];
  const label = createElement("b", { className: kind }, kind);
  const title = new Date(time_us / 1000).toLocaleString();
  return createElement("tr", { title }, ...[formatTime(time_us), label, notes.filter(Boolean).join("; ")].map(createCell));
}

function drawDetails({ database, handoffs, load, events, sessions, statements, statementWarning }) {
  const articles = handoffs.map((handoff) => createHandoff(handoff, sessions));
  const totals = [
    `${formatDuration(database.awake_time_ms)} awake`,
    `${formatDuration(database.cpu_time_us / 1000)} of CPU`,
    `${formatBytes(database.storage_byte_hours)}-hours of storage`,
  ];
  updateChildren("details-title", [new Text(database.name)]);
  updateChildren("usage", [new Text(`In total: ${totals.join(" · ")}`)]);
  updateChildren("statements-warning", [new Text(statementWarning)]);
  updateChildren("notices", [new Text(database.notices.join(". "))]);
  drawCharts(load, events);
  updateChildren("events", events.slice(0, MAX_EVENT_COUNT).map(createEventRow));
  const shownStatements = statements.filter((it, index) => index < MAX_STATEMENT_COUNT || it.running_count);
  updateChildren("statements", shownStatements.map(createStatementRow));
  updateChildren("handoffs", articles.length ? articles : [createNote("None yet.")]);
}

function buildListQuery() {
  const values = {
    limit: PAGE_SIZE,
    search: getElement("search").value.trim(),
    state: getElement("state").value,
    sort: sortField,
    cursor: cursors.at(-1),
  };
  return new URLSearchParams(Object.entries(values).filter(([, value]) => value));
}

/** The cluster stays hidden until a controller has accepted the token. */
function showLoginOrCluster() {
  const hasToken = Boolean(sessionStorage.token);
  const isAccepted = hasToken && sessionStorage.token === sessionStorage.acceptedToken;
  getElement("login").hidden = isAccepted;
  for (const id of ["cluster", "logout"]) getElement(id).hidden = !isAccepted;
  if (!isAccepted) {
    for (const id of ["summary", "warning", "databases", "nodes"]) getElement(id).replaceChildren();
    getElement("details").hidden = true;
    shownList = {};
  }
  return isAccepted;
}

function forgetToken() {
  for (const key of ["token", "acceptedToken"]) sessionStorage.removeItem(key);
}

/** The query string keeps the list's search, filter and order across a reload. */
function saveListOptions() {
  const query = buildListQuery();
  for (const key of ["limit", "cursor"]) query.delete(key);
  query.delete("sort", "name");
  history.replaceState(null, "", `${location.pathname}${query.size ? `?${query}` : ""}${location.hash}`);
}

function setSortButton(button) {
  [sortField, cursors] = [button.value, []];
  document.querySelector("[aria-sort]").ariaSort = null;
  button.parentElement.ariaSort = sortField === "name" ? "ascending" : "descending";
}

function restoreListOptions() {
  const query = new URLSearchParams(location.search);
  for (const id of ["search", "state"]) getElement(id).value = query.get(id) ?? "";
  const button = [...getElement("columns").querySelectorAll("button")].find((it) => it.value === query.get("sort"));
  if (button) setSortButton(button);
}

/** The last of `results` has the selected database's details. Its error ends with the selection. */
function drawError(results) {
  const failure = results.find((result) => result.reason);
  const children = failure ? [new Text(failure.reason.message)] : [];
  if (failure === results.at(-1)) children.push(createElement("a", { href: "#" }, "Close"));
  updateChildren("error", children);
}

async function refresh() {
  clearTimeout(refreshTimer);
  const refreshNumber = ++refreshCount;
  if (!sessionStorage.token) return showLoginOrCluster();

  const name = location.hash.slice(1);
  const results = await Promise.allSettled([
    fetchDatabases(),
    fetchJson("nodes"),
    name && fetchDetails(name),
  ]);
  if (refreshNumber !== refreshCount) return;
  drawError(results);
  if (sessionStorage.token && results.some((result) => result.value)) sessionStorage.acceptedToken = sessionStorage.token;
  if (sessionStorage.token) refreshTimer = setTimeout(refresh, REFRESH_INTERVAL_MS);
  if (!showLoginOrCluster()) return;
  const [databases, nodes, details] = results.map((result) => result.value);
  if (databases) drawDatabases(databases, nodes?.nodes ?? [], name);
  if (nodes) drawNodes(nodes);
  else getElement("summary").textContent = "State unknown: no leading controller answers";
  document.body.classList.toggle("outdated", !nodes);
  if (details) drawDetails(details);
  getElement("details").hidden = !details;
  if (details && name !== shownName) getElement("details-title").scrollIntoView({ block: "center" });
  shownName = details && name;
}

function refreshOn(id, type, handleEvent) {
  getElement(id).addEventListener(type, (event) => {
    event.preventDefault();
    handleEvent(event);
    saveListOptions();
    refresh();
  });
}

refreshOn("login", "submit", () => {
  sessionStorage.token = getElement("token").value.trim();
  getElement("login").reset();
});
refreshOn("logout", "click", forgetToken);
for (const id of ["search", "state"]) refreshOn(id, "input", () => (cursors = []));
refreshOn("columns", "click", ({ target }) => target.value && setSortButton(target));
refreshOn("previous", "click", () => cursors.pop());
refreshOn("next", "click", () => cursors.at(-1) === nextCursor || cursors.push(nextCursor));
addEventListener("hashchange", refresh);
restoreListOptions();
refresh();
