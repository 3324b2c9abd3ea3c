// A time series chart in SVG.
import { createElement } from "./dom.js";
import { formatDuration, formatWallTime } from "./format.js";

/** @typedef {import("./api.js").ChartSample} Sample */
/**
 * @typedef {object} Series
 * @property {string} label
 * @property {"fog" | "edge" | "warning" | "critical" | "neutral"} colour
 * @property {(sample: Sample) => number | null} getValue
 */
/**
 * @typedef {object} Chart
 * @property {string} title
 * @property {Series[]} series The first is drawn with a filled area.
 * @property {(value: number) => string} formatValue
 */

const WIDTH = 1000;
const MAX_SAMPLE_DISTANCE_S = 25;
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
 * Splits `samples` at unknown values and missing polls, so that these are gaps in the line.
 * @param {Series} series
 * @param {Sample[]} samples
 * @returns {{time: number, value: number}[][]}
 */
function getSegments(series, samples) {
  /** @type {{time: number, value: number}[][]} */
  const segments = [[]];
  for (const sample of samples) {
    const value = series.getValue(sample);
    const distance = sample.time_s - (segments.at(-1)?.at(-1)?.time ?? sample.time_s);
    if (value === null || distance > MAX_SAMPLE_DISTANCE_S) segments.push([]);
    if (value !== null) segments.at(-1)?.push({ time: sample.time_s, value });
  }
  return segments.filter((segment) => segment.length > 0);
}

/**
 * @param {Chart} chart
 * @param {Sample[]} allSamples
 * @param {number} windowS
 * @returns {HTMLElement}
 */
export function createChart(chart, allSamples, windowS) {
  const endTime = allSamples.at(-1)?.time_s ?? 0;
  const startTime = endTime - windowS;
  const samples = allSamples.filter((sample) => sample.time_s >= startTime);
  const values = chart.series.flatMap((series) => samples.map(series.getValue));
  const maximum = getAxisMaximum(Math.max(...values.map((value) => value ?? 0)));
  const svg = createSvgElement("svg", {
    viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": `${chart.title} over the last ${formatDuration(windowS)}`,
  });
  const gridPath = [0, HEIGHT / 2, HEIGHT].map((y) => `M0 ${y}H${WIDTH}`).join("");
  svg.append(createSvgElement("path", { class: "grid", d: gridPath }));
  chart.series.forEach((series, index) => {
    let linePath = "";
    let areaPath = "";
    for (const segment of getSegments(series, samples)) {
      const points = segment.map(({ time, value }) => [
        ((WIDTH * (time - startTime)) / windowS).toFixed(1),
        (HEIGHT * (1 - value / maximum)).toFixed(1),
      ]);
      linePath += `M${points.join(" ")}h0`;
      areaPath += `M${points.join(" ")}V${HEIGHT}H${points[0]?.[0]}Z`;
    }
    if (index === 0) {
      svg.append(createSvgElement("path", { class: `area ${series.colour}`, d: areaPath }));
    }
    svg.append(createSvgElement("path", { class: `line ${series.colour}`, d: linePath }));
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
      createElement("span", "", formatWallTime(startTime)),
      createElement("span", "", formatWallTime(endTime)),
    ),
  );
}
