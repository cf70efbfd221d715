// Polls the server and renders its snapshot. `?run=NAME` selects a run; without it the page follows the current one.

import { createElement, formatNumber, getElement, renderChildren, setText } from "./dom.js";
import { createTiles } from "./tiles.js";
import { STATES, WedgeMap, createSymbol } from "./wedge_map.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;
const LEGEND_STATES = ["done", "leased", "ready", "filling", "failing", "gap", "expected"];
const EVENT_LEVELS = { granted: "neutral", released: "neutral", committed: "good" }; // Any other kind is a failure.
const EMPTY_RUN = { name: "", details: "", map_states: [], map_lengths: [], planned_wedge_count: 0, faults: [], samples: [] };

const requestedRunName = new URLSearchParams(location.search).get("run");
const wedgeMap = new WedgeMap(getElement("map"));
let run = EMPTY_RUN;
let dataTime = null; // When the registry gave the data that is shown.
let historyRequestCount = 0;

async function fetchJson(path, parameters) {
  const url = `api/${path}?${new URLSearchParams(parameters)}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new Error("the dashboard server does not answer");
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

const formatTime = (date) => date.toLocaleTimeString("en-GB");
const createSpan = (className, text) => createElement("span", { class: className, title: text }, text);
const createNote = (text) => createElement("li", { class: "empty" }, text);
const wrapInItem = (element) => createElement("li", {}, element);

function createRow({ label, value, detail, level }, tag = "div", attributes = {}) {
  const mark = createElement("span", { class: "mark", "aria-hidden": true });
  const cells = [mark, createSpan("label", label), createSpan("value", value)];
  if (detail) cells.push(createSpan("detail", detail));
  return createElement(tag, { class: "row", "data-level": level, ...attributes }, ...cells);
}

/** The registry puts commands between backticks. Any other backtick is a user's, such as one in a fingerprint. */
function createProblemItem(problem) {
  const parts = problem.split(/`(wedgeline [^`]*)`/);
  return createElement("li", {}, ...parts.map((part, index) => (index % 2 ? createElement("code", {}, part) : part)));
}

function createRunRow({ isShown, ...indicator }) {
  const href = `?${new URLSearchParams({ run: indicator.label })}`;
  return createRow(indicator, "a", isShown ? { href, "aria-current": "page" } : { href });
}

function createFaultRow({ wedge_index: wedgeIndex, state, label, reason }) {
  const cells = [createSymbol(state, 32), createSpan("label", label), createSpan("detail", reason)];
  const button = createElement("button", { class: "row", type: "button" }, ...cells);
  button.addEventListener("click", () => selectWedge(wedgeIndex));
  return button;
}

function createEventRow({ kind, event_time: eventTime, token, worker_id: workerId, detail }) {
  const date = new Date(1000 * eventTime);
  return createElement(
    "div",
    { class: "row", "data-level": EVENT_LEVELS[kind] ?? "critical" },
    createElement("time", { title: date.toString() }, formatTime(date)),
    createSpan("value", kind),
    createSpan("label", workerId),
    createSpan("token", `token ${token}`),
    ...(detail ? [createElement("pre", {}, detail)] : []),
  );
}

function describeWedge(wedgeIndex) {
  const firstFrame = wedgeIndex * run.wedge_size;
  const lastFrame = Math.min(firstFrame + run.wedge_size, run.frame_count ?? Infinity) - 1;
  return `${STATES[wedgeMap.getState(wedgeIndex)]}, frames ${formatNumber(firstFrame)} to ${formatNumber(lastFrame)}`;
}

function renderHistoryNote(text) {
  renderChildren("history", text, () => [createNote(text)]);
}

async function updateHistory() {
  const requestNumber = ++historyRequestCount;
  const wedgeIndex = wedgeMap.selectedIndex;
  setText("wedge-summary", wedgeIndex === null ? "" : describeWedge(wedgeIndex));
  if (wedgeIndex === null) return renderHistoryNote("Click a wedge on the map, or enter its index.");
  const history = await fetchJson("history", { run: run.name, wedge: wedgeIndex }).catch((error) => error);
  if (requestNumber !== historyRequestCount) return;
  if (history instanceof Error) return renderHistoryNote(`The history is unavailable: ${history.message}`);
  if (!history.events.length) return renderHistoryNote("This wedge has not been granted.");
  renderChildren("history", history, ({ events, omitted_event_count: omittedCount }) => [
    ...events.map(createEventRow).reverse().map(wrapInItem),
    ...(omittedCount ? [createNote(`${formatNumber(omittedCount)} events in between are not kept.`)] : []),
  ]);
}

function renderMap() {
  wedgeMap.drawMap();
  setText("map-scale", wedgeMap.describeScale());
  setText("zoom", wedgeMap.isZoomed ? "Show all" : "Zoom to selection");
  getElement("zoom").hidden = !wedgeMap.isZoomed && !(wedgeMap.isGrouped && wedgeMap.selectedIndex !== null);
}

function selectWedge(wedgeIndex) {
  if (!Number.isInteger(wedgeIndex) || wedgeIndex < 0 || wedgeIndex >= wedgeMap.wedgeCount) return;
  wedgeMap.selectWedge(wedgeIndex);
  getElement("wedge-index").value = wedgeIndex;
  renderHistoryNote("Loading");
  renderMap();
  updateHistory();
}

function renderRun(latestRun, space) {
  if (latestRun.name !== run.name || wedgeMap.selectedIndex >= latestRun.planned_wedge_count) {
    wedgeMap.selectedIndex = null;
    wedgeMap.setZoom(false);
    getElement("wedge-index").value = "";
  }
  run = latestRun;
  wedgeMap.setRun(run);
  const counts = wedgeMap.countStates();
  const tiles = createTiles({ ...run.indicators, space }, run.samples, counts.done, wedgeMap.wedgeCount);
  getElement("tiles").replaceChildren(...tiles);
  renderChildren("legend", counts, () =>
    LEGEND_STATES.filter((name) => name !== "expected" || counts.expected).map((name) => {
      const count = createElement("b", {}, formatNumber(counts[name]));
      return createElement("li", { "data-state": name }, createSymbol(name, 32), name, count);
    }),
  );
  const faultNote = run.unlisted_faults || (run.faults.length ? "" : "None");
  renderChildren("faults", [run.faults, faultNote], () => [
    ...run.faults.map(createFaultRow).map(wrapInItem),
    ...(faultNote ? [createNote(faultNote)] : []),
  ]);
  setText("run-name", run.name);
  setText("run-details", run.details);
  getElement("wedge-index").max = wedgeMap.wedgeCount - 1;
  renderMap();
  updateHistory();
}

function renderCluster(cluster) {
  getElement("problems").hidden = !cluster.problems.length;
  renderChildren("problems", cluster.problems, (problems) => problems.map(createProblemItem));
  renderChildren("nodes", cluster.nodes, (nodes) => nodes.map((node) => wrapInItem(createRow(node))));
  renderChildren("replication", cluster.replication, (indicator) => [createRow(indicator)]);
  const runs = cluster.runs.map(({ label, value, level }) => ({ label, value, level, isShown: label === run.name }));
  renderChildren("runs", runs, () => (runs.length ? runs.map(createRunRow).map(wrapInItem) : [createNote("None")]));
}

function renderSnapshot(snapshot) {
  const absence = { value: requestedRunName ? "Run not available" : "No runs", detail: snapshot.run_error ?? "" };
  const { value, detail, level = "neutral" } = snapshot.run?.verdict ?? absence;
  getElement("verdict").dataset.level = level;
  setText("verdict-value", value);
  setText("verdict-detail", detail);
  renderRun(snapshot.run ?? EMPTY_RUN, snapshot.cluster.space);
  renderCluster(snapshot.cluster);
}

/** `staleReason` is null while the data is live. */
function renderFreshness(staleReason) {
  const isStale = staleReason !== null;
  const age = dataTime === null ? "No data" : `Stale data from ${formatTime(dataTime)}`;
  document.body.classList.toggle("is-stale", isStale);
  getElement("stale").hidden = !isStale;
  setText("stale", isStale ? `${age}: ${staleReason}` : "");
  setText("freshness", isStale ? "not live" : `live, ${formatTime(dataTime)}`);
  document.title = [isStale ? "Stale" : run.verdict?.value, run.name, "wedgeline"].filter(Boolean).join(" | ");
}

async function pollServer() {
  try {
    const snapshot = await fetchJson("snapshot", requestedRunName ? { run: requestedRunName } : {});
    if (snapshot.cluster) {
      dataTime = new Date(Date.now() - 1000 * snapshot.age_seconds);
      renderSnapshot(snapshot);
    }
    renderFreshness(snapshot.is_stale ? (snapshot.error ?? "waiting for the registry") : null);
  } catch (error) {
    renderFreshness(error.message);
  }
  setTimeout(pollServer, POLL_INTERVAL_MS);
}

function showTooltip(event) {
  const tooltip = getElement("tooltip");
  const wedgeIndex = wedgeMap.findWedge(event);
  tooltip.hidden = wedgeIndex === null;
  if (tooltip.hidden) return;
  tooltip.textContent = `Wedge ${formatNumber(wedgeIndex)}: ${describeWedge(wedgeIndex)}`;
  tooltip.style.left = `${Math.max(event.clientX, tooltip.offsetWidth / 2)}px`;
  tooltip.style.top = `${event.clientY}px`;
}

function moveSelection(event) {
  if (!wedgeMap.wedgeCount) return;
  const rowStep = wedgeMap.wedgesPerRow;
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -rowStep, ArrowDown: rowStep }[event.key];
  if (step === undefined) return;
  event.preventDefault();
  selectWedge(wedgeMap.selectedIndex === null ? 0 : wedgeMap.selectedIndex + step);
}

const canvas = getElement("map");
canvas.addEventListener("click", (event) => selectWedge(wedgeMap.findWedge(event)));
canvas.addEventListener("mousemove", showTooltip);
canvas.addEventListener("mouseleave", () => (getElement("tooltip").hidden = true));
canvas.addEventListener("keydown", moveSelection);
getElement("wedge-index").addEventListener("change", ({ target }) => {
  if (target.reportValidity()) selectWedge(target.valueAsNumber);
});
getElement("zoom").addEventListener("click", () => {
  wedgeMap.setZoom(!wedgeMap.isZoomed);
  renderMap();
});
getElement("follow").hidden = !requestedRunName;
new ResizeObserver(renderMap).observe(getElement("map-area"));
pollServer();
