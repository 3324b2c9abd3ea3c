// The panels with the cluster's totals.
import { createBar, createElement } from "./dom.js";
import {
  formatCount,
  formatDelay,
  formatLoss,
  formatPercent,
  formatRate,
  UNKNOWN,
} from "./format.js";
import { updateChildren } from "./patch.js";
import { groupServers } from "./servers.js";

/** @typedef {import("./api.js").Cluster} Cluster */
/** @typedef {import("./api.js").Sample} Sample */
/**
 * @typedef {object} Panel
 * @property {string} id Also the topic of the problems that colour the value.
 * @property {string} title
 * @property {"origin" | "edge" | "scheduler"} role Of the servers that report the value.
 * @property {(sample: Sample) => string} formatValue
 * @property {(sample: Sample) => string} formatDetail
 * @property {string} [unknownCause] Why the value can be unknown although those servers answer.
 * @property {(sample: Sample) => HTMLElement} [createBar]
 */

/**
 * @param {Sample} sample
 * @returns {string}
 */
function describeOtherViewers(sample) {
  if (sample.stalled) return `${formatCount(sample.stalled)} admitted, but stalled`;
  return sample.starved ? `${formatCount(sample.starved)} more lack stripes` : "with every stripe";
}

/**
 * @param {Sample} sample
 * @returns {string}
 */
function describeUnadmittedViewers(sample) {
  if (sample.denied) return `${formatCount(sample.denied)} or more refused`;
  return sample.on_cdn ? `${formatCount(sample.on_cdn)} more on the CDN` : "until an edge admits them";
}

/**
 * @param {Sample} sample
 * @returns {string}
 */
function describeInput(sample) {
  if (sample.stream === "no_input") return "no input from the encoder";
  if (sample.stream === "no_video") return "input without video";
  return `input; ${formatRate(sample.declared_mbps)} declared`;
}

/** @type {Panel[]} */
const PANELS = [
  {
    id: "playing",
    title: "Viewers playing",
    role: "edge",
    formatValue: (sample) => formatCount(sample.playing),
    formatDetail: describeOtherViewers,
  },
  {
    id: "waiting",
    title: "Viewers waiting",
    role: "edge",
    formatValue: (sample) => formatCount(sample.waiting),
    formatDetail: describeUnadmittedViewers,
  },
  {
    id: "stream",
    title: "Stream rate",
    role: "origin",
    formatValue: (sample) => formatRate(sample.input_mbps),
    formatDetail: describeInput,
    unknownCause: "only standby origins answer",
  },
  {
    id: "delay",
    title: "Delay at p99",
    role: "edge",
    formatValue: (sample) => formatDelay(sample.delay_p99_ms),
    formatDetail: () => "origin to player, worst edge",
    unknownCause: "no viewer reports playback",
  },
  {
    id: "skips",
    title: "Skipped chunks",
    role: "edge",
    formatValue: (sample) => formatCount(sample.skipped_chunks),
    formatDetail: (sample) => `across edge restarts; ${formatCount(sample.skips_per_s)}/s now`,
  },
  {
    id: "loss",
    title: "Fog stripes lost",
    role: "scheduler",
    formatValue: (sample) => formatLoss(sample.fog_loss),
    formatDetail: (sample) => `${formatCount(sample.repairs_per_s)} edge repairs per second`,
    unknownCause: "no receiver reports from viewers",
  },
  {
    id: "fog",
    title: "Fog nodes",
    role: "scheduler",
    formatValue: (sample) => formatCount(sample.fog_nodes),
    formatDetail: (sample) =>
      `${formatCount(sample.demoted_nodes)} demoted, ${formatCount(sample.banned_nodes)} banned`,
  },
  {
    id: "share",
    title: "From fog nodes",
    role: "edge",
    formatValue: (sample) => formatPercent(sample.fog_share),
    formatDetail: () => "of stripes; the rest from edges",
    unknownCause: "no viewer plays",
    createBar: (sample) => createBar("fog split", sample.fog_share, 1),
  },
  {
    id: "reserve",
    title: "Edge reserve left",
    role: "edge",
    formatValue: (sample) => formatRate(sample.spare_egress_mbps),
    formatDetail: (sample) => `a power cut needs ${formatRate(sample.reserve_needed_mbps)}`,
    createBar: (sample) => createBar("edge", sample.spare_egress_mbps, sample.egress_cap_mbps),
  },
];

/**
 * @param {Panel} panel
 * @param {{value: string, detail: string, severity?: string, bar?: HTMLElement}} content
 * @returns {HTMLElement}
 */
function createPanel({ id, title }, { value, detail, severity = "", bar }) {
  const valueElement = createElement("p", "value", value);
  valueElement.id = `${id}-value`;
  valueElement.style.setProperty("--character-count", String(value.length));
  const detailElement = createElement("p", "detail", detail);
  detailElement.id = `${id}-detail`;
  const element = createElement("div", `panel figure ${severity}`, createElement("h2", "", title));
  element.id = id;
  element.append(valueElement, bar ?? "", detailElement);
  return element;
}

/**
 * @param {Panel} panel
 * @param {Cluster} cluster
 * @returns {HTMLElement}
 */
function createFigure(panel, cluster) {
  const sample = /** @type {Sample} */ (cluster.samples.at(-1));
  const servers = groupServers(cluster)[panel.role];
  const answerCount = servers.filter((server) => server.health !== "unreachable").length;
  if (answerCount === 0) {
    return createPanel(panel, { value: UNKNOWN, detail: `no ${panel.role} answers` });
  }
  const value = panel.formatValue(sample);
  let detail = value === UNKNOWN ? (panel.unknownCause ?? "") : panel.formatDetail(sample);
  if (panel.role !== "origin" && answerCount < servers.length) {
    detail += ` (${answerCount} of ${servers.length} ${panel.role}s)`;
  }
  const lostNodeCount = panel.id === "fog" ? sample.lost_fog_nodes : 0;
  if (lostNodeCount > 0) detail = `${formatCount(lostNodeCount)} lost in the last 30 s`;
  if (panel.id === "skips" && cluster.incomplete.length > 0) detail += `. Incomplete: ${cluster.incomplete[0]}`;
  const hasStoppedStream = cluster.problems.some(({ topic, severity }) => topic === "stream" && severity === "critical");
  const severity =
    panel.id === "playing" && sample.stalled && hasStoppedStream
      ? "critical"
      : cluster.problems.find((problem) => problem.topic === panel.id)?.severity;
  const lossSeverity = lostNodeCount > 0 ? "warning" : undefined;
  return createPanel(panel, { value, detail, severity: severity ?? lossSeverity, bar: panel.createBar?.(sample) });
}

/** @param {Cluster} cluster */
export function showFigures(cluster) {
  updateChildren(
    "figures",
    PANELS.map((panel) => createFigure(panel, cluster)),
  );
}

/** @param {string} cause */
export function showUnknownFigures(cause) {
  updateChildren(
    "figures",
    PANELS.map((panel) => createPanel(panel, { value: UNKNOWN, detail: cause })),
  );
}
