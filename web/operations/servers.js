// The health of the origins and of each site.
import { createBar, createElement } from "./dom.js";
import { formatCount, formatDelay, formatLoss, formatRate, formatTime, UNKNOWN } from "./format.js";
import { updateChildren } from "./patch.js";

/** @typedef {import("./api.js").Cluster} Cluster */
/** @typedef {import("./api.js").Figure} Figure */
/** @typedef {import("./api.js").Server} Server */
/** @typedef {import("./api.js").Site} Site */
/**
 * @typedef {object} Column
 * @property {string} label
 * @property {string} [topic] Of the problems that colour the cell.
 * @property {(site: Site, cluster: Cluster) => string | Node} createContent
 */

/** @type {Record<Server["health"], string>} */
const SEVERITIES = {
  ready: "good",
  "not ready": "warning",
  draining: "warning",
  drained: "warning",
  unreachable: "critical",
};

/** @type {Column[]} */
const COLUMNS = [
  { label: "Edge", createContent: ({ edge }, cluster) => createHealth(cluster, edge) },
  {
    label: "Scheduler",
    createContent: ({ scheduler }, cluster) => createHealth(cluster, scheduler),
  },
  { label: "Viewers", topic: "playing", createContent: ({ edge }) => formatCount(edge.viewers) },
  { label: "Delay", topic: "delay", createContent: ({ edge }) => formatDelay(edge.delay_p99_ms) },
  { label: "Skips", topic: "skips", createContent: ({ edge }) => formatCount(edge.skipped_chunks) },
  { label: "Fog nodes", createContent: ({ scheduler }) => formatCount(scheduler.fog_nodes) },
  { label: "Loss", createContent: ({ scheduler }) => formatLoss(scheduler.fog_loss) },
  { label: "Repairs/s", createContent: ({ edge }) => formatCount(edge.repairs_per_s) },
  {
    label: "Egress",
    createContent: ({ edge }) => createUsage("edge", edge.sent_mbps, edge.cap_mbps, formatRate),
  },
  {
    label: "Fog slots needed",
    createContent: ({ scheduler }) =>
      createUsage("fog", scheduler.needed_slots, scheduler.slots, formatCount),
  },
];

/**
 * @param {Cluster} cluster
 * @returns {Record<"origin" | "edge" | "scheduler", Server[]>}
 */
export function groupServers(cluster) {
  return {
    origin: cluster.origins,
    edge: cluster.sites.map((site) => site.edge),
    scheduler: cluster.sites.map((site) => site.scheduler),
  };
}

/**
 * @param {Cluster} cluster
 * @param {Server} server
 * @param {string} text
 * @returns {HTMLElement}
 */
function createHealth(cluster, server, text = server.health) {
  const element = createElement("div", `health ${SEVERITIES[server.health]}`, text);
  if (server.health === "unreachable") {
    const time = server.answer_time_s;
    const lastAnswer = `last answer: ${time === null ? "never" : formatTime(cluster, time)}`;
    for (const line of [server.address, server.error, lastAnswer]) {
      element.append(createElement("p", "error", line));
    }
  }
  return element;
}

/**
 * @param {string} colour
 * @param {Figure} value
 * @param {Figure} maximum
 * @param {(value: Figure) => string} formatValue
 * @returns {HTMLElement | string}
 */
function createUsage(colour, value, maximum, formatValue) {
  if (maximum === null) return UNKNOWN;
  const text = `${formatValue(value)} of ${formatValue(maximum)}`;
  return createElement("div", "usage", text, createBar(colour, value, maximum));
}

/**
 * @param {Cluster} cluster
 * @param {Site} site
 * @returns {HTMLElement}
 */
function createSiteRow(cluster, site) {
  const problems = cluster.problems.filter((problem) => problem.sites.includes(site.edge.id));
  const header = createElement("th", problems[0]?.severity ?? "", String(site.edge.id));
  header.dataset.label = "Site";
  const row = createElement("tr", "", header);
  row.id = row.dataset.key = `site-${site.edge.id}`;
  for (const { label, topic, createContent } of COLUMNS) {
    const severity = problems.find((problem) => problem.topic === topic)?.severity;
    const cell = createElement("td", severity ?? "", createContent(site, cluster));
    cell.dataset.label = label;
    row.append(cell);
  }
  return row;
}

/**
 * Orders sites by the first problem that only one of the two has.
 * @param {Cluster} cluster
 * @returns {Site[]}
 */
function sortSites(cluster) {
  const siteIdSets = cluster.problems.map((problem) => new Set(problem.sites));
  return [...cluster.sites].sort(({ edge: left }, { edge: right }) => {
    const siteIds = siteIdSets.find((ids) => ids.has(left.id) !== ids.has(right.id));
    if (siteIds === undefined) return left.id - right.id;
    return siteIds.has(left.id) ? -1 : 1;
  });
}

/** @param {Cluster} cluster */
export function showServers(cluster) {
  updateChildren(
    "origins",
    cluster.origins.map((origin) => {
      const duty = origin.active ? "active" : "standby";
      const state = origin.health === "ready" ? duty : origin.health;
      return createHealth(cluster, origin, `origin ${origin.id}: ${state}`);
    }),
  );
  const labels = ["Site", ...COLUMNS.map((column) => column.label)];
  updateChildren(
    "site-columns",
    labels.map((label) => createElement("th", "", label)),
  );
  updateChildren(
    "sites",
    sortSites(cluster).map((site) => createSiteRow(cluster, site)),
  );
}

/** The rows stay for their figures, but no server is known to be ready. */
export function showUnknownSites() {
  for (const element of document.querySelectorAll("#sites .health")) {
    element.className = "health neutral";
    element.replaceChildren("stale");
  }
}
