// The key figures, each with its recent trend. Every chart starts at zero.

import { createElement, createSvgElement } from "./dom.js";

const MIN_WINDOW_SECONDS = 30;
const MAX_SAMPLE_SPACING_SECONDS = 5; // A longer pause is an outage, and interrupts the line.
const ROUNDING_MARGIN = 1e-9; // In floating point, 100 * 0.29 is below 29.
const CHARTS = {
  workers: { referenceField: "needed_workers", note: "dashed: needed, " },
  space: { note: "free space, " },
};

function splitSegments(samples, field) {
  const segments = [];
  let previousTime = -Infinity;
  for (const sample of samples.filter((sample) => Number.isFinite(sample.values[field]))) {
    if (sample.sample_time - previousTime > MAX_SAMPLE_SPACING_SECONDS) segments.push([]);
    segments.at(-1).push([sample.sample_time, sample.values[field]]);
    previousTime = sample.sample_time;
  }
  return segments;
}

function createChart(samples, field, { referenceField, note = "" } = {}) {
  const endTime = samples.at(-1).sample_time;
  const windowSeconds = Math.max(endTime - samples[0].sample_time, MIN_WINDOW_SECONDS);
  const maximum = Math.max(...samples.flatMap((sample) => [sample.values[field] ?? 0, sample.values[referenceField] ?? 0])) || 1;
  const formatPoint = ([time, value]) => `${1 - (endTime - time) / windowSeconds},${1 - (0.95 * Math.max(value, 0)) / maximum}`;
  const chart = createSvgElement("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": true });
  const addPath = (name, points) =>
    chart.append(createSvgElement("path", { class: name, d: `M${points.map(formatPoint).join("L")}` }));
  for (const points of splitSegments(samples, field)) {
    addPath("area", [[points[0][0], 0], ...points, [points.at(-1)[0], 0]]);
    addPath("line", points);
  }
  for (const points of referenceField ? splitSegments(samples, referenceField) : []) addPath("reference", points);
  const duration = windowSeconds < 120 ? `${Math.round(windowSeconds)} s` : `${Math.round(windowSeconds / 60)} min`;
  return [chart, createElement("p", { class: "caption" }, `${note}last ${duration}`)];
}

function createProgressBar(fraction) {
  return [
    createElement("progress", { value: fraction, max: 1, "aria-label": "Wedges done" }),
    createElement("p", { class: "caption" }, `${Math.floor(100 * fraction + ROUNDING_MARGIN)}%`),
  ];
}

export function createTiles(indicators, samples, progress) {
  return Object.entries(indicators).map(([key, { label, value, detail, level }]) => {
    const tile = createElement(
      "div",
      { class: "tile", id: `tile-${key}`, "data-key": key, "data-level": level },
      createElement("h2", {}, label, createElement("span", { class: "mark", role: "img", "aria-label": level })),
      createElement("p", { class: "value" }, value),
      createElement("p", { class: "detail" }, detail),
    );
    if (key === "progress") tile.append(...createProgressBar(progress));
    else if (samples.length) tile.append(...createChart(samples, key, CHARTS[key]));
    return tile;
  });
}
