// Polls the server and renders its snapshot. `?run=NAME` selects a run; without it the page follows the current one.

import { fetchCurrent, fetchJson } from "./api.js";
import {
  MAX_SHORT_TABLE_ROW_COUNT, addClickListener, createElement, createItem, createNote, createRow, createSentence, createSpan,
  createTable, forceText, formatNumber, getElement, renderChildren, setEnabled, setText,
} from "./dom.js";
import { updateHits } from "./hits.js";
import { updateMerge } from "./merge.js";
import { updatePreview } from "./preview.js";
import { searchRuns, updateRunList } from "./run_list.js";
import { createTiles } from "./tiles.js";
import { STATES, WedgeMap, createSymbol } from "./wedge_map.js";

const POLL_INTERVAL_MS = 1000;
const MAX_NOTICE_COUNT = 3; // Of other runs. The list of runs shows the state of each.
const LEGEND_STATES = ["done", "skipped", "leased", "ready", "filling", "failing", "gap", "expected"];
const OPTIONAL_LEGEND_STATES = ["skipped", "expected"]; // These are omitted while no wedge has them.
const EVENT_LEVELS = { granted: "neutral", released: "neutral", revoked: "neutral", committed: "good" }; // Else a failure.
const EMPTY_RUN = {
  name: "", details: "", map_states: [], map_lengths: [], planned_wedge_count: 0, samples: [], fault_counts: "",
  progress: 0, parent: null, stages: [], groups: null, labels: [],
};

// The address always names the run on screen. `history.state` survives a reload, but is not part of a copied link.
const requestedRunName = history.state?.isFollowing ? null : new URLSearchParams(location.search).get("run");
const wedgeMap = new WedgeMap(getElement("map"));
let run = EMPTY_RUN;
let headline = null;
let isHeadlineOfRun = false;
let dataTime = null; // When the registry gave the data that is shown.
let gapPageStarts = []; // The first frame of each page that was opened after the first page.
let nextGapFrame = null;

const formatTime = (date) => date.toLocaleTimeString("en-GB");

function createRelatedRunLink(relation, name) {
  const link = createElement("a", { href: `?${new URLSearchParams({ run: name })}` }, name);
  return createElement("span", { "data-key": name }, `${relation} `, link);
}

function createLabelItem({ key, value, search }) {
  const attributes = { type: "button", title: "List the runs with this label", "data-search": search };
  return createItem(key, createElement("button", attributes, `${key}=`, createElement("b", {}, value)));
}

function createNoticeItem({ label, value, detail, level }) {
  const attributes = { "data-key": `${label} ${value}`, "data-level": level };
  return createElement("li", attributes, createElement("b", {}, `${value}: `), ...createSentence(detail));
}

function createFaultItem({ wedge_index: wedgeIndex, state, label, reason }) {
  const cells = [createSymbol(state, 32), createSpan("label", label), createSpan("detail", reason)];
  const attributes = { class: "row", type: "button", title: reason, "data-wedge": wedgeIndex };
  return createItem(label, createElement("button", attributes, ...cells));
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

const renderHistoryNote = (text) => renderChildren("history", [createNote(text)]);

async function updateHistory() {
  const wedgeIndex = wedgeMap.selectedIndex;
  forceText("wedge-summary", wedgeIndex === null ? "" : describeWedge(wedgeIndex));
  if (wedgeIndex === null) {
    const text = getElement("wedge-index").value;
    return renderHistoryNote(text ? `The run has no wedge ${text}.` : "Click a wedge on the map, or enter its index.");
  }
  const wedge = await fetchCurrent("history", () => ({ run: run.name, wedge: wedgeMap.selectedIndex }));
  if (wedge === null) return;
  if (wedge instanceof Error) return renderHistoryNote(`The history is unavailable: ${wedge.message}`);
  const { events, omitted_event_count: omittedCount, missing_frames: missingFrames, excluded_frames: excludedFrames } = wedge;
  const createFrameItem = (className) => ({ label, reason }) =>
    createItem(label, createElement("p", { class: className }, `${label}: ${reason}`));
  renderChildren("history", [
    ...missingFrames.map(createFrameItem("missing")),
    ...events.map((event) => createItem(`${event.token} ${event.kind}`, createEventRow(event))).reverse(),
    ...(events.length ? [] : [createNote("This wedge has not been granted.")]),
    ...(omittedCount ? [createNote(`Events in between that are not kept: ${formatNumber(omittedCount)}`)] : []),
    ...excludedFrames.map(createFrameItem("excluded")),
  ]);
}

async function updateFaults() {
  const isFirstPage = !gapPageStarts.length;
  setText("fault-counts", run.fault_counts);
  const getParameters = () => ({ run: run.name, first_frame: gapPageStarts.at(-1) ?? 0 });
  const page = run.name ? await fetchCurrent("gaps", getParameters) : { faults: [], next_frame: null };
  if (page === null || page instanceof Error) return; // The banner reports an outage.
  const note = isFirstPage ? "None" : "No further failures or gaps";
  // The list can be newer than the snapshot, and a wedge that the map lacks cannot be selected.
  const faults = page.faults.filter((fault) => fault.wedge_index < wedgeMap.wedgeCount);
  renderChildren("faults", faults.length ? faults.map(createFaultItem) : [createNote(page.faults.length ? "Loading" : note)]);
  nextGapFrame = page.next_frame;
  getElement("gap-pages").hidden = isFirstPage && nextGapFrame === null;
  setEnabled("previous-gaps", !isFirstPage);
  setEnabled("next-gaps", nextGapFrame !== null);
}

function showGapPage(pageStarts) {
  gapPageStarts = pageStarts;
  getElement("gap-start").value = pageStarts.at(-1) ?? "";
  getElement("faults").scrollTop = 0;
  updateFaults();
}

function renderMap() {
  wedgeMap.drawMap();
  setText("map-scale", wedgeMap.describeScale());
  setText("zoom", wedgeMap.isZoomed ? "Show all" : "Zoom to selection");
  getElement("zoom").hidden = !wedgeMap.isZoomed && !(wedgeMap.isGrouped && wedgeMap.selectedIndex !== null);
}

const hasWedge = (wedgeIndex) => Number.isInteger(wedgeIndex) && wedgeIndex >= 0 && wedgeIndex < wedgeMap.wedgeCount;

/** The history is that of the index in the input field, or of no wedge. */
function selectEnteredWedge() {
  const wedgeIndex = getElement("wedge-index").valueAsNumber;
  if (hasWedge(wedgeIndex)) return selectWedge(wedgeIndex);
  wedgeMap.selectedIndex = null;
  renderMap();
  updateHistory();
}

function selectWedge(wedgeIndex) {
  if (!hasWedge(wedgeIndex)) return;
  wedgeMap.selectWedge(wedgeIndex);
  getElement("wedge-index").value = wedgeIndex;
  renderHistoryNote("Loading");
  renderMap();
  return updateHistory();
}

/** In the narrow layout, the history may be off the screen. */
async function openWedge(wedgeIndex) {
  await selectWedge(wedgeIndex);
  if (wedgeIndex !== null && wedgeIndex === wedgeMap.selectedIndex) getElement("history-panel").scrollIntoView({ block: "nearest" });
}

/** Many groups are split into two tables. If the first of two keys has two values, each table has one of them. */
function renderGroups(groups) {
  getElement("groups-panel").hidden = groups === null;
  if (groups === null) return;
  setText("groups-note", groups.note);
  const { columns, rows } = groups;
  const splitIndex = rows.length > MAX_SHORT_TABLE_ROW_COUNT ? 1 + Math.floor(rows.length / 2) : rows.length;
  const parts = [rows.slice(0, splitIndex), rows.slice(splitIndex)].filter((part) => part.length);
  renderChildren("groups", parts.map((part) => createTable(columns, part)));
}

function renderRun(latestRun, space) {
  if (latestRun.name !== run.name || (wedgeMap.selectedIndex ?? -1) >= latestRun.planned_wedge_count) {
    wedgeMap.selectedIndex = null;
    wedgeMap.setZoom(false);
    getElement("wedge-index").value = "";
  }
  if (latestRun.name !== run.name) {
    gapPageStarts = [];
    renderChildren("faults", []);
  }
  run = latestRun;
  wedgeMap.setRun(run);
  const counts = wedgeMap.countStates();
  const tiles = createTiles({ ...run.indicators, space }, run.samples, run.progress);
  renderChildren("tiles", tiles);
  renderChildren(
    "legend",
    LEGEND_STATES.filter((name) => !OPTIONAL_LEGEND_STATES.includes(name) || counts[name]).map((name) => {
      const count = createElement("b", {}, formatNumber(counts[name]));
      return createElement("li", { "data-state": name }, createSymbol(name, 32), name, count);
    }),
  );
  updateFaults();
  forceText("run-name", run.name);
  setText("run-details", run.details);
  renderChildren("related-runs", [
    ...(run.parent === null ? [] : [createRelatedRunLink("Stage of", run.parent)]),
    ...run.stages.map((name) => createRelatedRunLink("Stage", name)),
  ]);
  renderChildren("labels", run.labels.map(createLabelItem));
  renderGroups(run.groups);
  getElement("wedge-index").max = wedgeMap.wedgeCount - 1;
  if (wedgeMap.selectedIndex === null) return selectEnteredWedge(); // The run may have reached the entered index.
  renderMap();
  updateHistory();
}

function renderCluster({ notices, nodes, copies }) {
  const runNotices = notices.filter((notice) => notice.label);
  const items = [...notices.filter((notice) => !notice.label), ...runNotices.slice(0, MAX_NOTICE_COUNT)].map(createNoticeItem);
  if (items.length < notices.length) items.push(createNote(`${notices.length - items.length} more: see the list of runs`));
  getElement("problems").hidden = !items.length;
  renderChildren("problems", items);
  renderChildren("nodes", nodes.map((node) => createItem(node.label, createRow(node))));
  renderChildren("replication", copies.map((indicator) => createRow(indicator)));
}

function renderSnapshot(snapshot) {
  const absence = { value: snapshot.run_error ? "Run not available" : "Loading", detail: snapshot.run_error ?? "", level: "neutral" };
  headline = requestedRunName && !snapshot.run ? absence : snapshot.cluster.headline;
  getElement("verdict").dataset.level = headline.level;
  forceText("verdict-value", headline.value);
  isHeadlineOfRun = Boolean(headline.label);
  getElement("run-heading").hidden = isHeadlineOfRun || !snapshot.run;
  // The name follows the headline only if that is the run's own. Otherwise it starts the part about the run.
  const nameParent = getElement(isHeadlineOfRun ? "headline" : "run-heading");
  if (getElement("run-name").parentElement !== nameParent) nameParent.append(getElement("run-name"));
  renderChildren("verdict-detail", createSentence(headline.detail));
  if (!requestedRunName && (snapshot.run?.name ?? "") !== run.name) {
    history.replaceState({ isFollowing: true }, "", snapshot.run ? `?${new URLSearchParams({ run: snapshot.run.name })}` : "./");
  }
  renderRun(snapshot.run ?? EMPTY_RUN, snapshot.cluster.space);
  renderCluster(snapshot.cluster);
  updateRunList(run.name);
  updateHits(snapshot.run?.hit_run ?? "");
  updateMerge(snapshot.run?.merged_run ?? "");
  updatePreview(snapshot.has_preview ? run.name : "");
}

/** `staleReason` is null while the data is live. */
function renderFreshness(staleReason) {
  const isStale = staleReason !== null;
  const age = dataTime === null ? "No data" : `Stale data from ${formatTime(dataTime)}`;
  document.body.classList.toggle("is-stale", isStale);
  getElement("stale").hidden = !isStale;
  setText("stale", isStale ? `${age}: ${staleReason}` : "");
  forceText("freshness", isStale ? "not live" : `live${getSelection().isCollapsed ? "" : " except selected text"}, ${formatTime(dataTime)}`);
  document.title = [isStale ? "Stale" : headline?.value, isStale || isHeadlineOfRun ? run.name : "", "wedgeline"].filter(Boolean).join(" | ");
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
  const maxLeft = document.documentElement.clientWidth - tooltip.offsetWidth - 1;
  tooltip.style.left = `${Math.max(Math.min(event.clientX - tooltip.offsetWidth / 2, maxLeft), 0)}px`;
  tooltip.style.top = `${Math.max(event.clientY - 1.5 * tooltip.offsetHeight, 0)}px`;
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
canvas.addEventListener("click", (event) => openWedge(wedgeMap.findWedge(event)));
canvas.addEventListener("pointermove", (event) => event.pointerType === "mouse" && showTooltip(event));
canvas.addEventListener("mouseleave", () => (getElement("tooltip").hidden = true));
canvas.addEventListener("keydown", moveSelection);
getElement("wedge-index").addEventListener("input", selectEnteredWedge);
getElement("wedge-index").addEventListener("change", ({ target }) => target.reportValidity());
getElement("zoom").addEventListener("click", () => {
  wedgeMap.setZoom(!wedgeMap.isZoomed);
  renderMap();
});
getElement("faults").addEventListener("click", ({ target }) => openWedge(Number(target.closest("button")?.dataset.wedge)));
getElement("labels").addEventListener("click", ({ target }) => target.closest("button") && searchRuns(target.closest("button").dataset.search));
getElement("gap-start").addEventListener("change", ({ target }) => {
  if (target.reportValidity()) showGapPage(target.valueAsNumber ? [target.valueAsNumber] : []);
});
addClickListener("previous-gaps", () => showGapPage(gapPageStarts.slice(0, -1)));
addClickListener("next-gaps", () => showGapPage([...gapPageStarts, nextGapFrame]));
getElement("follow").hidden = !requestedRunName;
new ResizeObserver(renderMap).observe(getElement("map-area"));
pollServer();
