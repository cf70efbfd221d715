// The hit rate against the frame number. A bin without a processed frame is shaded, and interrupts the line.

import { fetchCurrent } from "./api.js";
import { createSvgElement, formatNumber, getElement, renderChildren, setText } from "./dom.js";
import { createGrid, createLinearAxis, getFraction } from "./plot.js";

const MIN_RATE_STEP = 0.001;
const MAX_RATE_INTERVAL_COUNT = 4;
const MIN_TICK_SPACING_PX = 110;
const LAST_TICK_FRACTION = 0.97; // The label of a later tick would extend past the panel.

const plot = getElement("hits-plot");
let shownRunName = "";
let isRequestOpen = false;
let bins = [];
let note = "";
let pointerFraction = null; // The horizontal position of the pointer in the plot, from 0 to 1.

/** Like `format_percentage` of the server, this rounds no rate between 0 and 1 to 0% or 100%. */
function formatRate(rate) {
  const margin = 100 * Math.min(rate, 1 - rate);
  return `${(100 * rate).toFixed(margin > 0 && margin < 0.1 ? 1 - Math.floor(Math.log10(margin)) : 1)}%`;
}

function listBins({ bin_size: binSize, frame_extent: frameExtent, frame_counts: frameCounts, hit_counts: hitCounts }) {
  return frameCounts.slice(0, Math.ceil(frameExtent / binSize)).map((frameCount, index) => ({
    start: index * binSize,
    stop: Math.min((index + 1) * binSize, frameExtent),
    frameCount,
    hitCount: hitCounts[index],
    rate: frameCount ? hitCounts[index] / frameCount : null,
  }));
}

/** Return the maximal sequences of adjacent bins that satisfy `predicate`. */
function listSegments(predicate) {
  const segments = [];
  for (const [index, bin] of bins.entries()) {
    if (!predicate(bin)) continue;
    if (!index || !predicate(bins[index - 1])) segments.push([]);
    segments.at(-1).push(bin);
  }
  return segments;
}

function createPlotElements() {
  const maximum = bins.at(-1).stop;
  const intervalCount = Math.max(plot.getBoundingClientRect().width / MIN_TICK_SPACING_PX, 1);
  const { ticks } = createLinearAxis([maximum], 1, formatNumber, intervalCount);
  const xAxis = { minimum: 0, maximum, ticks: ticks.filter(([value]) => value <= LAST_TICK_FRACTION * maximum) };
  const formatTick = (rate) => `${Number((100 * rate).toFixed(1))}%`;
  const yAxis = createLinearAxis(bins.map((bin) => bin.rate ?? 0), MIN_RATE_STEP, formatTick, MAX_RATE_INTERVAL_COUNT);
  const formatPoint = (frame, rate) => `${getFraction(xAxis, frame).toFixed(4)},${(1 - getFraction(yAxis, rate)).toFixed(4)}`;
  const createPath = (name, segment, points) =>
    createSvgElement("path", { class: name, d: `M${points.join("L")}`, "data-frames": `${segment[0].start}-${segment.at(-1).stop - 1}` });
  const paths = listSegments((bin) => bin.rate === null).map((segment) => {
    const [start, stop] = [segment[0].start, segment.at(-1).stop];
    const corners = [[start, yAxis.minimum], [start, yAxis.maximum], [stop, yAxis.maximum], [stop, yAxis.minimum]];
    return createPath("unprocessed", segment, corners.map((corner) => formatPoint(...corner)));
  });
  for (const segment of listSegments((bin) => bin.rate !== null)) {
    const points = segment.flatMap(({ start, stop, rate }) => [formatPoint(start, rate), formatPoint(stop, rate)]);
    const area = [formatPoint(segment[0].start, 0), ...points, formatPoint(segment.at(-1).stop, 0)];
    paths.push(createPath("area", segment, area), createPath("line", segment, points));
  }
  return [...createGrid(xAxis, yAxis), createSvgElement("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" }, ...paths)];
}

function describeBin({ start, stop, frameCount, hitCount, rate }) {
  const frames = `Frames ${formatNumber(start)} to ${formatNumber(stop - 1)}`;
  if (rate === null) return `${frames}: not processed`;
  return `${frames}: ${formatRate(rate)}, ${formatNumber(hitCount)} in ${formatNumber(frameCount)} processed frames`;
}

function renderNote() {
  const bin = pointerFraction === null ? null : bins.find(({ stop }) => pointerFraction * bins.at(-1).stop < stop);
  setText("hits-note", bin ? describeBin(bin) : note);
}

/** `runName` is the run with the hits, or empty if there is none. */
export async function updateHits(runName) {
  getElement("hits-panel").hidden = !runName;
  if (runName !== shownRunName) {
    shownRunName = runName;
    bins = [];
    note = "Loading";
    renderChildren("hits-plot", []);
    renderNote();
  }
  if (!runName || isRequestOpen) return;
  isRequestOpen = true;
  const profile = await fetchCurrent("hits", () => ({ run: shownRunName }));
  isRequestOpen = false;
  if (profile === null) return;
  if (profile instanceof Error) {
    note = `Not updated: ${profile.message}`;
    return renderNote();
  }
  bins = listBins(profile);
  const hasRates = bins.some((bin) => bin.rate !== null);
  renderChildren("hits-plot", hasRates ? createPlotElements() : []);
  note = hasRates ? `In steps of ${formatNumber(profile.bin_size)} frames` : "No result counts hits yet";
  if (profile.has_selected_frames) note = `The frames of ${runName} were selected as hits, so they have no hit rate`;
  if (profile.is_loading) note = "Loading further results";
  renderNote();
}

plot.addEventListener("pointermove", ({ clientX }) => {
  const { left, width } = plot.getBoundingClientRect();
  pointerFraction = (clientX - left) / width;
  renderNote();
});
plot.addEventListener("pointerleave", () => {
  pointerFraction = null;
  renderNote();
});
