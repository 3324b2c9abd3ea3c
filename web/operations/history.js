// The charts of the cluster's totals.
import { createChart } from "./chart.js";
import { getElement } from "./dom.js";
import { formatCount, formatDelay, formatRate } from "./format.js";
import { updateChildren } from "./patch.js";

const MIN_WINDOW_S = 120;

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
    title: "Delay",
    formatValue: formatDelay,
    series: [{ label: "p99", colour: "edge", getValue: (sample) => sample.delay_p99_ms }],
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
    title: "Fog nodes",
    formatValue: formatCount,
    series: [
      { label: "live", colour: "fog", getValue: (sample) => sample.fog_nodes },
      { label: "demoted", colour: "warning", getValue: (sample) => sample.demoted_nodes },
    ],
  },
  {
    title: "Losses",
    formatValue: (percent) => `${percent}%`,
    series: [
      {
        label: "fog stripes lost",
        colour: "warning",
        getValue: (sample) => (sample.fog_loss === null ? null : sample.fog_loss * 100),
      },
    ],
  },
  {
    title: "Repairs",
    formatValue: (rate) => `${formatCount(rate)} per second`,
    series: [
      { label: "stripes from edges", colour: "edge", getValue: (sample) => sample.repairs_per_s },
      { label: "skipped chunks", colour: "critical", getValue: (sample) => sample.skips_per_s },
    ],
  },
];

/**
 * @param {import("./api.js").Cluster} cluster
 * @param {import("./api.js").History} history
 */
export function showHistory(cluster, history) {
  const recentSamples = cluster.samples.map((sample) => ({
    ...sample,
    time_s: sample.time_s + cluster.wall_clock_offset_s,
  }));
  const recentTime = recentSamples[0]?.time_s ?? 0;
  const samples = [...history.samples.filter((sample) => sample.time_s < recentTime), ...recentSamples];
  const spanS = (samples.at(-1)?.time_s ?? 0) - (samples[0]?.time_s ?? 0);
  const rangeS = Number(/** @type {HTMLSelectElement} */ (getElement("range")).value);
  const windowS = Math.max(MIN_WINDOW_S, Math.min(rangeS, spanS));
  updateChildren(
    "charts",
    CHARTS.map((chart) => createChart(chart, samples, windowS)),
  );
}
