// The headline state, the figures and the charts.
import { createChart } from "./chart.js";
import { createElement, formatCount, formatPercent, formatRate, getElement } from "./dom.js";

/** @typedef {import("./api.js").Cluster} Cluster */
/** @typedef {import("./api.js").Sample} Sample */
/** @typedef {"good" | "warning" | "critical"} Severity */

const PROMISED_DELAY_MS = 3000;
const RECENT_SAMPLE_COUNT = 10;

/** @type {import("./chart.js").Chart[]} */
const CHARTS = [
  {
    title: "Viewers",
    formatValue: formatCount,
    series: [
      { label: "playing", colour: "fog", getValue: (sample) => sample.playing },
      { label: "waiting", colour: "warning", getValue: (sample) => sample.waiting },
    ],
  },
  {
    title: "Fog nodes",
    formatValue: formatCount,
    series: [
      { label: "live", colour: "fog", getValue: (sample) => sample.fog_nodes },
      { label: "demoted", colour: "warning", getValue: (sample) => sample.demoted_nodes },
    ],
  },
  {
    title: "Edge egress",
    formatValue: formatRate,
    series: [
      { label: "sent", colour: "edge", getValue: (sample) => sample.edge_sent_mbps },
      { label: "cap", colour: "neutral", getValue: (sample) => sample.egress_cap_mbps },
    ],
  },
  {
    title: "Delay",
    formatValue: (value) => `${formatCount(value)} ms`,
    series: [{ label: "p99", colour: "edge", getValue: (sample) => sample.delay_p99_ms }],
  },
];

/**
 * @param {Severity} severity
 * @param {string} text
 */
export function showHeadline(severity, text) {
  const headline = getElement("headline");
  headline.className = `badge ${severity}`;
  if (headline.textContent !== text) headline.textContent = text;
}

/**
 * @param {Cluster} cluster
 * @param {Sample} sample
 * @param {boolean} hasRecentSkips
 * @returns {[Severity, string]}
 */
function assessCluster(cluster, sample, hasRecentSkips) {
  const servers = [
    ...cluster.origins,
    ...cluster.sites.flatMap((site) => [site.edge, site.scheduler]),
  ];
  const unreadyCount = servers.filter((server) => server.health !== "ready").length;
  if (!cluster.origins.some((origin) => origin.active)) return ["critical", "No active origin"];
  if (sample.input_mbps === 0) return ["critical", "No input from the encoder"];
  if (sample.starved > 0) return ["critical", "Viewers lack stripes"];
  if (hasRecentSkips) return ["critical", "Viewers skip chunks"];
  if (unreadyCount > 0) return ["warning", `${unreadyCount} of ${servers.length} servers not ready`];
  if (sample.above_declared_rate) return ["warning", "Input above the declared rate"];
  if (sample.waiting > 0) return ["warning", "New viewers wait"];
  return ["good", "All viewers on time"];
}

/**
 * @param {string} id
 * @param {string} value
 * @param {string} detail
 * @param {Severity} severity
 */
function showFigure(id, value, detail, severity) {
  getElement(id).className = `panel figure ${severity}`;
  getElement(`${id}-value`).textContent = value;
  getElement(`${id}-detail`).textContent = detail;
}

/** @param {Cluster} cluster */
export function showSummary(cluster) {
  const sample = cluster.samples.at(-1);
  if (sample === undefined) return;
  const hasRecentSkips = cluster.samples
    .slice(-RECENT_SAMPLE_COUNT)
    .some((recent) => recent.skips_per_s > 0);
  showHeadline(...assessCluster(cluster, sample, hasRecentSkips));
  getElement("controls").replaceChildren(
    ...cluster.controls.map((note) => createElement("li", "badge warning", note)),
  );

  showFigure(
    "playing",
    formatCount(sample.playing),
    sample.starved > 0 ? `${formatCount(sample.starved)} more lack stripes` : "with every stripe",
    sample.starved > 0 ? "critical" : "good",
  );
  showFigure(
    "waiting",
    formatCount(sample.waiting),
    "admitted when an edge has room",
    sample.waiting > 0 ? "warning" : "good",
  );
  showFigure(
    "delay",
    `${formatCount(sample.delay_p99_ms)} ms`,
    "origin to player, on the worst edge",
    sample.delay_p99_ms > PROMISED_DELAY_MS ? "critical" : "good",
  );
  showFigure(
    "skips",
    formatCount(sample.skipped_chunks),
    `${formatCount(sample.skips_per_s)} per second now`,
    hasRecentSkips ? "critical" : "good",
  );
  const hasViewers = sample.playing > 0;
  showFigure(
    "share",
    hasViewers ? formatPercent(sample.fog_share) : "–",
    hasViewers ? `of stripes; edges send ${formatPercent(1 - sample.fog_share)}` : "no viewers",
    "good",
  );
  getElement("share-bar").style.width = formatPercent(sample.fog_share);
  showFigure(
    "reserve",
    formatRate(sample.spare_egress_mbps),
    `a power cut needs ${formatRate(sample.reserve_needed_mbps)}`,
    sample.spare_egress_mbps < sample.reserve_needed_mbps ? "warning" : "good",
  );
  getElement("reserve-bar").style.width = formatPercent(
    sample.spare_egress_mbps / Math.max(sample.egress_cap_mbps, 1),
  );
  getElement("charts").replaceChildren(
    ...CHARTS.map((chart) => createChart(chart, cluster.samples)),
  );
}
