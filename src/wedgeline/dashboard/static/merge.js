// The merged statistics of the shown run or of its indexing stage: three plots, and a table that is their legend.

import { fetchCurrent } from "./api.js";
import {
  MAX_SHORT_TABLE_ROW_COUNT, createElement, createSentence, createTable, getElement, renderChildren, setText,
} from "./dom.js";
import { createLinearAxis, createPlot, createSwatch } from "./plot.js";

const GROUP_STYLE_COUNT = 6; // The values of `data-series` and of `data-dashes` in style.css.
const MAX_SHELL_TICK_COUNT = 5;
const COLUMNS = ["Group", "Crystals", "Completeness", "Multiplicity", "CC1/2", "Cell (Å, °), mean ± s.d."];
// `extent` is the value that the vertical axis always reaches.
const PLOTS = [
  { field: "completeness", title: "Completeness", extent: 1, formatValue: (value) => `${Math.round(100 * value)}%` },
  { field: "multiplicity", title: "Multiplicity", extent: 1 },
  { field: "cc_half", title: "CC1/2", extent: 1 },
];
const LOADING_VIEW = { note: "Loading", problems: [], series: [] };
const TAB_ID_KEY = "tab-id";

// The tab's storage has the id only between two pages, because a duplicated tab gets a copy of that storage.
const tabId = sessionStorage.getItem(TAB_ID_KEY) ?? crypto.getRandomValues(new BigUint64Array(1)).join();
addEventListener("pageshow", () => sessionStorage.removeItem(TAB_ID_KEY));
addEventListener("pagehide", () => sessionStorage.setItem(TAB_ID_KEY, tabId));

let shownRunName = "";
let view = LOADING_VIEW;
let highlightedIndex = null; // The index of the series whose row has the pointer.

const hasManyGroups = () => view.series.length > MAX_SHORT_TABLE_ROW_COUNT;

/** The total of many groups would compress their curves into a corner, so it is plotted only while it is highlighted. */
function listPlottedSeries() {
  const allSeries = view.series.map((series, index) => {
    const isDimmed = highlightedIndex !== null && index !== highlightedIndex;
    return { ...series, isDimmed, style: { ...getStyle(index), ...(isDimmed ? { class: "dimmed" } : {}) } };
  });
  const plottedSeries = allSeries.slice(hasManyGroups() && highlightedIndex !== 0 ? 1 : 0);
  return plottedSeries.sort((left, right) => right.isDimmed - left.isDimmed); // The highlighted curve is drawn last.
}

/** The first series is the total. Each of the first 36 groups has its own pair of a color and a dash pattern. */
function getStyle(seriesIndex) {
  if (!seriesIndex) return { "data-series": "total" };
  const groupIndex = seriesIndex - 1;
  const dashIndex = groupIndex + Math.floor(groupIndex / GROUP_STYLE_COUNT);
  return { "data-series": groupIndex % GROUP_STYLE_COUNT, "data-dashes": dashIndex % GROUP_STYLE_COUNT };
}

function createCrystalAxis(plottedSeries) {
  const crystalCounts = plottedSeries.flatMap(({ history }) => history.map((point) => point.x));
  return { ...createLinearAxis(crystalCounts, 1), label: "Crystals" };
}

/** Positions are 1/d², as is usual for resolution. Labels are d. */
function createResolutionAxis() {
  const maximum = Math.max(...view.series.flatMap(({ shells }) => shells.map((point) => point.x)), 0.01);
  const values = Array.from({ length: MAX_SHELL_TICK_COUNT }, (_, index) => ((index + 1) * maximum) / MAX_SHELL_TICK_COUNT);
  const ticks = values.map((value) => [value, (value ** -0.5).toFixed(2)]);
  return { minimum: 0, maximum, ticks: [[0, "∞"], ...ticks], label: "High-resolution limit of the shell (Å)" };
}

function createPlots() {
  const pointsField = getElement("merge-axis").value;
  const plottedSeries = listPlottedSeries();
  const xAxis = pointsField === "history" ? createCrystalAxis(plottedSeries) : createResolutionAxis();
  return PLOTS.map(({ field, title, extent, formatValue }) => {
    const curves = plottedSeries.map((series) => ({
      label: series.label,
      style: series.style,
      points: series[pointsField].map((point) => [point.x, point[field]]),
    }));
    const values = curves.flatMap(({ points }) => points.map(([, y]) => y ?? 0));
    return createPlot(`plot-${field}`, title, curves, xAxis, createLinearAxis([extent, ...values], 0.1, formatValue));
  });
}

const createProblemItem = ({ value, detail, level }) =>
  createElement("li", { "data-level": level }, createElement("b", {}, `${value}: `), ...createSentence(detail));

function renderMerge() {
  renderChildren("merge-note", createSentence(view.note));
  renderChildren("merge-problems", view.problems.map(createProblemItem));
  getElement("merge-axis").hidden = !view.series.length;
  renderChildren("merge-plots", view.series.length ? createPlots() : []);
  const rows = view.series.map(({ label, cells }, index) => [createElement("span", {}, createSwatch(getStyle(index)), label), ...cells]);
  renderChildren("merge-groups", rows.length ? [createTable(COLUMNS, rows)] : []);
  getElement("merge-panel").classList.toggle("has-many-groups", hasManyGroups());
}

/** `runName` is the run with the crystals, or empty if there is none. */
export async function updateMerge(runName) {
  getElement("merge-panel").hidden = !runName;
  if (runName !== shownRunName) {
    shownRunName = runName;
    view = LOADING_VIEW;
    highlightedIndex = null;
    renderMerge();
  }
  if (!runName) return;
  const response = await fetchCurrent("merge", () => ({ run: shownRunName, tab: tabId }));
  if (response === null) return;
  if (response instanceof Error) return setText("merge-note", `Not updated: ${response.message}`);
  view = response;
  renderMerge();
}

function highlightSeries(index) {
  if (index === highlightedIndex) return;
  highlightedIndex = index;
  renderMerge();
}

getElement("merge-axis").addEventListener("change", renderMerge);
getElement("merge-groups").addEventListener("mouseover", ({ target }) => highlightSeries(target.closest("tbody tr")?.sectionRowIndex ?? null));
getElement("merge-groups").addEventListener("mouseleave", () => highlightSeries(null));
