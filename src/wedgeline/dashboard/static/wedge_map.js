// The map of a run's wedges, row by row. If they do not fit, a cell stands for several consecutive wedges and shows
// the most urgent state among them, so that one failing wedge is never hidden.

import { formatNumber } from "./dom.js";

// In the order of WedgeState. "expected" marks wedges that the detector has announced and not yet taken.
// A "skipped" wedge has no frames, and is drawn like one that is done.
export const STATES = ["filling", "ready", "leased", "done", "failing", "gap", "expected", "skipped"];
const EXPECTED = STATES.indexOf("expected");
const URGENCY = STATES.map((name) => ["expected", "skipped", "done", "filling", "ready", "leased", "gap", "failing"].indexOf(name));
const MIN_CELL_PIXELS = 4;
const MAX_CELL_REM = 2.5;
const ZOOMED_WEDGE_COUNT = 5000;
const MAX_RING_COUNT = 20;

const getStyle = () => getComputedStyle(document.documentElement);
const getColor = (name) => getStyle().getPropertyValue(`--${name}`);

/** Return a canvas of `size` by `size` device pixels with the symbol of the state `name`. */
export function createSymbol(name, size) {
  const canvas = Object.assign(document.createElement("canvas"), { width: size, height: size, className: "symbol" });
  canvas.dataset.key = name;
  const context = canvas.getContext("2d");
  const middle = size / 2;
  context.fillStyle = context.strokeStyle = getColor(name === "skipped" ? "done" : name);
  context.lineWidth = Math.max(1, Math.round(size / 8));
  if (name === "filling") {
    context.strokeRect(context.lineWidth / 2, context.lineWidth / 2, size - context.lineWidth, size - context.lineWidth);
  } else if (name === "leased") {
    context.arc(middle, middle, middle, 0, 2 * Math.PI);
    context.fill();
  } else if (name === "failing") {
    context.fill(new Path2D(`M${middle} 0L${size} ${size}H0z`));
  } else if (name === "gap") {
    context.fillRect(0, 0, size, size);
    context.globalCompositeOperation = "destination-out";
    context.stroke(new Path2D(`M0 0L${size} ${size}M${size} 0L0 ${size}`));
  } else {
    context.fillRect(0, 0, size, size);
  }
  return canvas;
}

/** Return the grid with the fewest wedges per cell, and then the largest cells, that fits. Sizes are device pixels. */
function computeGrid(wedgeCount, width, height, minCellSize, maxCellSize) {
  const countColumns = (cellSize) => {
    const columnCount = Math.max(Math.floor(width / cellSize), 1);
    return columnCount > 10 ? columnCount - (columnCount % 10) : columnCount; // Rows start at round indices.
  };
  const countCells = (cellSize) => countColumns(cellSize) * Math.max(Math.floor(height / cellSize), 1);
  const isGrouped = wedgeCount > countCells(minCellSize);
  const groupSize = isGrouped ? Math.ceil(wedgeCount / countCells(2 * minCellSize)) : 1;
  let cellSize = maxCellSize;
  while (countCells(cellSize) * groupSize < wedgeCount) cellSize -= 1;
  return { groupSize, cellSize, columnCount: countColumns(cellSize) };
}

export class WedgeMap {
  #canvas;
  #states = new Uint8Array();
  #zoomStart = null; // The first wedge of the zoomed range, or null while the map shows all.
  #grid = null;
  wedgeCount = 0;
  selectedIndex = null;

  constructor(canvas) {
    this.#canvas = canvas;
  }

  setRun({ map_states: states, map_lengths: lengths, planned_wedge_count: wedgeCount }) {
    this.#states = new Uint8Array(lengths.reduce((sum, length) => sum + length, 0));
    this.wedgeCount = wedgeCount;
    let start = 0;
    states.forEach((state, index) => this.#states.fill(state, start, (start += lengths[index])));
  }

  getState(wedgeIndex) {
    return this.#states[wedgeIndex] ?? EXPECTED;
  }

  /** Return the number of wedges in each state, by name. */
  countStates() {
    const counts = STATES.map(() => 0);
    for (const state of this.#states) counts[state] += 1;
    counts[EXPECTED] = this.wedgeCount - this.#states.length;
    return Object.fromEntries(STATES.map((name, state) => [name, counts[state]]));
  }

  get isZoomed() {
    return this.#zoomStart !== null;
  }

  get isGrouped() {
    return this.#grid?.groupSize > 1;
  }

  get wedgesPerRow() {
    return this.#grid.columnCount * this.#grid.groupSize;
  }

  describeScale() {
    if (!this.#grid) return "";
    const { start, stop, groupSize } = this.#grid;
    if (groupSize > 1) return `A cell shows the most urgent of ${formatNumber(groupSize)} wedges`;
    return this.isZoomed ? `Wedges ${formatNumber(start)} to ${formatNumber(stop - 1)}` : "";
  }

  setZoom(isZoomed) {
    const start = Math.round(((this.selectedIndex ?? 0) - ZOOMED_WEDGE_COUNT / 2) / 1000) * 1000;
    this.#zoomStart = isZoomed ? Math.max(start, 0) : null;
  }

  selectWedge(wedgeIndex) {
    this.selectedIndex = wedgeIndex;
    if (this.isZoomed && (wedgeIndex < this.#grid.start || wedgeIndex >= this.#grid.stop)) this.setZoom(true);
  }

  /** Return the wedge that the cell under the pointer shows, or null. */
  findWedge({ offsetX, offsetY }) {
    if (!this.#grid) return null;
    const { start, stop, left, top, cellSize, columnCount, groupSize } = this.#grid;
    const column = Math.floor((offsetX * devicePixelRatio - left) / cellSize);
    const row = Math.floor((offsetY * devicePixelRatio - top) / cellSize);
    const first = start + (row * columnCount + column) * groupSize;
    return column >= 0 && column < columnCount && row >= 0 && first < stop ? this.#findMostUrgent(first) : null;
  }

  #findMostUrgent(first) {
    const stop = Math.min(first + this.#grid.groupSize, this.#states.length);
    let best = first;
    for (let index = first + 1; index < stop; index++) {
      if (URGENCY[this.#states[index]] > URGENCY[this.#states[best]]) best = index;
    }
    return best;
  }

  #locateCell(wedgeIndex) {
    const { start, left, top, cellSize, columnCount, groupSize } = this.#grid;
    const cell = Math.floor((wedgeIndex - start) / groupSize);
    return [left + (cell % columnCount) * cellSize, top + Math.floor(cell / columnCount) * cellSize];
  }

  drawMap() {
    const canvas = this.#canvas;
    canvas.width = Math.round(canvas.clientWidth * devicePixelRatio); // This also clears the canvas.
    canvas.height = Math.round(canvas.clientHeight * devicePixelRatio);
    const start = this.#zoomStart ?? 0;
    const stop = Math.min(this.isZoomed ? start + ZOOMED_WEDGE_COUNT : Infinity, this.wedgeCount);
    this.#grid = null;
    if (stop <= start) return;

    const context = canvas.getContext("2d");
    const rem = parseFloat(getStyle().fontSize) * devicePixelRatio;
    const font = `${0.8 * rem}px ${getStyle().fontFamily}`;
    Object.assign(context, { font, textAlign: "right", textBaseline: "middle", fillStyle: getColor("muted") });
    const margin = Math.round(0.45 * rem);
    const left = Math.round(context.measureText(formatNumber(stop)).width) + 2 * margin;
    const [width, height] = [canvas.width - left - margin, canvas.height - 2 * margin];
    const minCellSize = Math.ceil(MIN_CELL_PIXELS * devicePixelRatio);
    const grid = computeGrid(stop - start, width, height, minCellSize, Math.round(MAX_CELL_REM * rem));
    this.#grid = { ...grid, start, stop, left, top: margin };

    const labelStep = this.wedgesPerRow * [1, 2, 5, 10, 20, Infinity].find((count) => count * grid.cellSize >= 2 * rem);
    for (let index = start; index < stop; index += labelStep) {
      context.fillText(formatNumber(index), left - margin, this.#locateCell(index)[1] + grid.cellSize / 2);
    }
    this.#drawCells(context, rem);
  }

  #drawCells(context, rem) {
    const { start, stop, cellSize, groupSize } = this.#grid;
    const size = cellSize - Math.max(1, Math.round(cellSize / 8));
    const symbols = STATES.map((name) => createSymbol(name, size));
    const faultCells = { gap: [], failing: [] };
    for (let first = start; first < stop; first += groupSize) {
      const state = this.getState(this.#findMostUrgent(first));
      context.drawImage(symbols[state], ...this.#locateCell(first));
      faultCells[STATES[state]]?.push(first);
    }
    const drawRing = (wedgeIndex, radius, color) => {
      const [x, y] = this.#locateCell(wedgeIndex);
      context.beginPath();
      context.arc(x + size / 2, y + size / 2, radius, 0, 2 * Math.PI);
      Object.assign(context, { strokeStyle: getColor("background"), lineWidth: 0.3 * rem }).stroke();
      Object.assign(context, { strokeStyle: getColor(color), lineWidth: 0.14 * rem }).stroke();
    };
    const radius = 0.7 * size + 0.25 * rem;
    // A few faults need a ring to be seen from a distance. Many are obvious, and rings would hide them.
    for (const [name, cells] of Object.entries(faultCells)) {
      const starts = cells.filter((first, index) => cells[index - 1] !== first - groupSize); // Of adjacent cells.
      if (starts.length <= MAX_RING_COUNT) for (const first of starts) drawRing(first, radius, name);
    }
    const selected = this.selectedIndex;
    if (selected !== null && selected >= start && selected < stop) drawRing(selected, radius + 0.25 * rem, "text");
  }
}
