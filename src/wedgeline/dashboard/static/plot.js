// Line plots with labelled axes. Positions are fractions of the plot area, so that a plot resizes without a redraw.

import { createElement, createSvgElement, formatNumber } from "./dom.js";

const MAX_TICK_INTERVAL_COUNT = 5;

/** Return an axis that covers 0 and `values`, with ticks at multiples of 1, 2 or 5 times a power of ten. */
export function createLinearAxis(values, minStep, formatValue = formatNumber, maxIntervalCount = MAX_TICK_INTERVAL_COUNT) {
  const minimum = values.reduce((left, right) => Math.min(left, right), 0);
  const maximum = values.reduce((left, right) => Math.max(left, right), minStep);
  const roughStep = Math.max((maximum - minimum) / maxIntervalCount, minStep);
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((candidate) => candidate >= roughStep);
  const [firstIndex, lastIndex] = [Math.floor(minimum / step), Math.ceil(maximum / step)];
  const tickValues = Array.from({ length: lastIndex - firstIndex + 1 }, (_, index) => (firstIndex + index) * step);
  return { minimum: tickValues[0], maximum: tickValues.at(-1), ticks: tickValues.map((value) => [value, formatValue(value)]) };
}

export const getFraction = (axis, value) => (value - axis.minimum) / (axis.maximum - axis.minimum);

export function createGrid(xAxis, yAxis) {
  const xElements = xAxis.ticks.flatMap(([value, label]) => {
    const x = `${100 * getFraction(xAxis, value)}%`;
    return [
      createSvgElement("line", { x1: x, x2: x, y1: 0, y2: "100%" }),
      createSvgElement("text", { class: "x-tick", x, y: "100%", dy: "1.4em", "text-anchor": "middle" }, label),
    ];
  });
  const yElements = yAxis.ticks.flatMap(([value, label]) => {
    const y = `${100 * (1 - getFraction(yAxis, value))}%`;
    return [
      createSvgElement("line", { x1: 0, x2: "100%", y1: y, y2: y }),
      createSvgElement("text", { class: "y-tick", x: 0, y, dx: "-0.6em", dy: "0.35em", "text-anchor": "end" }, label),
    ];
  });
  return [...xElements, ...yElements];
}

/** A point whose y is null interrupts the line. The last point of each segment has a marker. */
function createCurve({ label, style, points }, xAxis, yAxis) {
  const isDefined = (index) => (points[index]?.[1] ?? null) !== null;
  let line = "";
  let markers = "";
  for (const [index, [x, y]] of points.entries()) {
    if (y === null) continue;
    const position = `${getFraction(xAxis, x).toFixed(4)},${(1 - getFraction(yAxis, y)).toFixed(4)}`;
    line += `${isDefined(index - 1) ? "L" : "M"}${position}`;
    if (!isDefined(index + 1)) markers += `M${position}h0`;
  }
  return createSvgElement(
    "g",
    style,
    createSvgElement("title", {}, label),
    createSvgElement("path", { class: "curve", d: line }),
    createSvgElement("path", { class: "marker", d: markers }),
  );
}

export function createPlot(id, title, curves, xAxis, yAxis) {
  const curveElements = curves.map((curve) => createCurve(curve, xAxis, yAxis));
  const area = createSvgElement("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" }, ...curveElements);
  return createElement(
    "figure",
    { class: "plot", id },
    createElement("h3", {}, title),
    createSvgElement("svg", { role: "img", "aria-label": `${title} against ${xAxis.label}` }, ...createGrid(xAxis, yAxis), area),
    createElement("figcaption", {}, xAxis.label),
  );
}

export function createSwatch(style) {
  const attributes = { class: "swatch", viewBox: "0 0 32 10", ...style, "aria-hidden": true };
  return createSvgElement("svg", attributes, createSvgElement("path", { d: "M0,5h32" }));
}
