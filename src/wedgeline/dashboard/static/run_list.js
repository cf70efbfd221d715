// The list of runs, with its search field, order and pages.

import { fetchCurrent } from "./api.js";
import {
  addClickListener, createElement, createItem, createNote, createRow, formatNumber, getElement, renderChildren, setEnabled,
  setText,
} from "./dom.js";

const PAGE_SIZE = 10; // RUN_PAGE_SIZE of the server.
const BAD_REQUEST = 400; // The status of an invalid search.
const STORAGE_KEY = "run-list";

// A link to a run loads the page again, so the tab's storage keeps the search, the order and the page.
const storedParameters = JSON.parse(sessionStorage.getItem(STORAGE_KEY)) ?? { text: "", order: "newest", offset: 0 };
getElement("run-search").value = storedParameters.text;
getElement("run-order").value = storedParameters.order;
let offset = storedParameters.offset;
let shownRunName = "";

const getParameters = () => ({ text: getElement("run-search").value.trim(), order: getElement("run-order").value, offset });

function createRunItem({ state, hit_rate: hitRate, is_archived: isArchived, labels }) {
  const attributes = { href: `?${new URLSearchParams({ run: state.label })}` };
  if (state.label === shownRunName) attributes["aria-current"] = "page";
  const value = isArchived ? `${state.value}, archived` : state.value;
  const row = createRow({ ...state, value, detail: hitRate }, "a", attributes);
  return createItem(`run ${state.label}`, row, ...(labels ? [createElement("p", { class: "labels", title: labels }, labels)] : []));
}

export async function updateRunList(runName = shownRunName) {
  shownRunName = runName;
  const page = await fetchCurrent("runs", getParameters);
  if (page === null || (page instanceof Error && page.cause !== BAD_REQUEST)) return; // The banner reports an outage.
  const { runs = [], match_count: matchCount = 0, message = "None" } = page;
  if (offset && !runs.length) return showPage(0);
  renderChildren("runs", runs.length ? runs.map(createRunItem) : [createNote(message)]);
  const range = `${formatNumber(offset + 1)} to ${formatNumber(offset + runs.length)} of ${formatNumber(matchCount)}`;
  setText("run-range", runs.length ? range : "");
  setEnabled("previous-runs", offset > 0);
  setEnabled("next-runs", offset + runs.length < matchCount);
}

function showPage(newOffset) {
  offset = Math.max(newOffset, 0);
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(getParameters()));
  updateRunList();
}

export function searchRuns(text) {
  getElement("run-search").value = text;
  getElement("runs-panel").scrollIntoView({ block: "nearest" });
  showPage(0);
}

getElement("run-search").addEventListener("input", () => showPage(0));
getElement("run-order").addEventListener("change", () => showPage(0));
addClickListener("previous-runs", () => showPage(offset - PAGE_SIZE));
addClickListener("next-runs", () => showPage(offset + PAGE_SIZE));
