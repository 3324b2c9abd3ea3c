// A time series chart of the last two minutes, in SVG.
import { createElement } from "./dom.js";

/** @typedef {import("./api.js").Sample} Sample */
/**
 * @typedef {object} Series
 * @property {string} label
 * @property {"fog" | "edge" | "warning" | "critical" | "neutral"} colour
 * @property {(sample: Sample) => number} getValue
 */
/**
 * @typedef {object} Chart
 * @property {string} title
 * @property {Series[]} series The first is drawn with a filled area.
 * @property {(value: number) => string} formatValue
 */

const WINDOW_S = 120;
const HEIGHT = 100;

/**
 * @param {string} tagName
 * @param {Record<string, string>} attributes
 * @returns {SVGElement}
 */
function createSvgElement(tagName, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

/**
 * Returns a round number that is at least `value`, and at least 1.
 * @param {number} value
 * @returns {number}
 */
function getAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return magnitude * ([1, 2, 4, 6, 8].find((step) => step * magnitude >= value) ?? 10);
}

/**
 * @param {Chart} chart
 * @param {Sample[]} allSamples
 * @returns {HTMLElement}
 */
export function createChart(chart, allSamples) {
  const startTime = (allSamples.at(-1)?.time_s ?? 0) - WINDOW_S;
  const samples = allSamples.filter((sample) => sample.time_s >= startTime);
  const maximum = getAxisMaximum(
    Math.max(...chart.series.flatMap((series) => samples.map(series.getValue))),
  );
  const svg = createSvgElement("svg", {
    viewBox: `0 0 ${WINDOW_S} ${HEIGHT}`,
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": `${chart.title} over the last ${WINDOW_S} seconds`,
  });
  const gridPath = [0, HEIGHT / 2, HEIGHT].map((y) => `M0 ${y}H${WINDOW_S}`).join("");
  svg.append(createSvgElement("path", { class: "grid", d: gridPath }));
  chart.series.forEach((series, index) => {
    const points = samples
      .map((sample) => {
        const y = HEIGHT * (1 - series.getValue(sample) / maximum);
        return `${(sample.time_s - startTime).toFixed(1)},${y.toFixed(1)}`;
      })
      .join(" ");
    if (index === 0) {
      const firstX = (samples[0]?.time_s ?? startTime) - startTime;
      const areaPoints = `${firstX},${HEIGHT} ${points} ${WINDOW_S},${HEIGHT}`;
      svg.append(createSvgElement("polygon", { class: series.colour, points: areaPoints }));
    }
    svg.append(createSvgElement("polyline", { class: series.colour, points }));
  });
  const legend = chart.series.map((series) =>
    createElement("span", `legend ${series.colour}`, series.label),
  );
  return createElement(
    "figure",
    "panel chart",
    createElement("figcaption", "", createElement("h2", "", chart.title), ...legend),
    createElement("span", "axis", chart.formatValue(maximum)),
    svg,
    createElement(
      "div",
      "axis time-axis",
      createElement("span", "", "2 min ago"),
      createElement("span", "", "now"),
    ),
  );
}
