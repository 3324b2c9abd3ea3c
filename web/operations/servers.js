// The health of the origins and of each site.
import { createElement, formatCount, formatPercent, formatRate, getElement } from "./dom.js";

/** @typedef {import("./api.js").Server} Server */
/** @typedef {import("./api.js").Site} Site */

/** @type {Record<import("./api.js").Health, string>} */
const SEVERITIES = {
  ready: "good",
  "not ready": "warning",
  draining: "warning",
  drained: "warning",
  unreachable: "critical",
};

/**
 * @param {Server} server
 * @param {string} text
 * @returns {HTMLElement}
 */
function createHealth(server, text) {
  const element = createElement("span", `health ${SEVERITIES[server.health]}`, text);
  element.title = server.error;
  return element;
}

/**
 * @param {number} fraction
 * @param {string} colour
 * @param {string} text
 * @returns {HTMLElement}
 */
function createUsage(fraction, colour, text) {
  const fill = createElement("div", colour);
  fill.style.width = formatPercent(Math.min(fraction, 1));
  return createElement("div", "usage", createElement("div", "bar", fill), text);
}

/**
 * @param {Server} server
 * @param {(string | Node)[]} values
 * @returns {HTMLElement[]}
 */
function createServerCells(server, ...values) {
  const healthCell = createElement("td", "", createHealth(server, server.health));
  if (server.health !== "unreachable") {
    return [healthCell, ...values.map((value) => createElement("td", "", value))];
  }
  const errorCell = createElement("td", "error", server.error);
  errorCell.colSpan = values.length;
  return [healthCell, errorCell];
}

/**
 * @param {Site} site
 * @returns {HTMLElement}
 */
function createSiteRow({ edge, scheduler }) {
  return createElement(
    "tr",
    "",
    createElement("th", "", String(edge.id)),
    ...createServerCells(
      edge,
      formatCount(edge.admitted),
      createUsage(
        edge.sent_mbps / Math.max(edge.cap_mbps, 1),
        "edge",
        `${formatRate(edge.sent_mbps)} of ${formatRate(edge.cap_mbps)}`,
      ),
    ),
    ...createServerCells(
      scheduler,
      formatCount(scheduler.fog_nodes),
      createUsage(
        scheduler.needed_slots / Math.max(scheduler.slots, 1),
        "fog",
        `${formatCount(scheduler.needed_slots)} of ${formatCount(scheduler.slots)}`,
      ),
    ),
  );
}

/** @param {import("./api.js").Cluster} cluster */
export function showServers(cluster) {
  getElement("origins").replaceChildren(
    ...cluster.origins.map((origin) => {
      const duty = origin.active ? "active" : "standby";
      const state = origin.health === "ready" ? duty : origin.health;
      return createHealth(origin, `origin ${origin.id}: ${state}`);
    }),
  );
  // Among hundreds of sites, those with a problem come first.
  const countReady = (/** @type {Site} */ site) =>
    [site.edge, site.scheduler].filter((server) => server.health === "ready").length;
  const sites = [...cluster.sites].sort((left, right) => countReady(left) - countReady(right));
  getElement("sites").replaceChildren(...sites.map(createSiteRow));
}
