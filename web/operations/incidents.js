// The table of present and past problems.
import { createElement, getElement } from "./dom.js";
import { formatCount, formatDuration, formatWallTime, UNKNOWN } from "./format.js";
import { updateChildren } from "./patch.js";

/** @typedef {import("./api.js").Incident} Incident */

const COLUMNS = ["Problem", "Start", "End", "Duration", "Sites", "Most viewers affected"];
const MAX_LISTED_RANGE_COUNT = 6;

/** Such as "3, 10-24 and 5 more". */
function formatSites(/** @type {number[]} */ ids) {
  const starts = ids.filter((id, index) => ids[index - 1] !== id - 1).slice(0, MAX_LISTED_RANGE_COUNT);
  const ends = ids.filter((id, index) => ids[index + 1] !== id + 1).slice(0, MAX_LISTED_RANGE_COUNT);
  const ranges = starts.map((start, index) => (start === ends[index] ? start : `${start}-${ends[index]}`));
  const omittedCount = ids.filter((id) => id > (ends.at(-1) ?? 0)).length;
  return ranges.join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

function describeIncident(/** @type {Incident} */ { kind, first_title: title }) {
  if (title.startsWith(`${kind}: `)) return title;
  return title.startsWith(kind) ? kind : `${kind}: ${title}`;
}

/**
 * @param {Incident} incident
 * @param {number} pollTime The Unix time of the last poll.
 */
function createRow(incident, pollTime) {
  const { start_time_s: startTime, end_time_s: endTime } = incident;
  const duration = formatDuration((endTime ?? (incident.is_open ? pollTime : incident.last_time_s)) - startTime);
  const openEnd = incident.is_open ? "continues" : "unknown: the dashboard was down";
  const texts = [
    describeIncident(incident),
    formatWallTime(startTime),
    endTime === null ? openEnd : formatWallTime(endTime),
    endTime === null ? `at least ${duration}` : duration,
    formatSites(incident.sites) || (incident.viewers === null ? UNKNOWN : "whole cluster"),
    formatCount(incident.viewers),
  ];
  const cells = texts.map((text, index) => {
    const cell = index === 0 ? createElement("th", incident.severity, text) : createElement("td", "", text);
    cell.dataset.label = COLUMNS[index];
    return cell;
  });
  if (incident.severity === "critical") cells[0]?.append(" (critical)");
  const row = createElement("tr", "", ...cells);
  row.dataset.key = `${incident.kind} ${incident.severity} ${startTime}`;
  return row;
}

/**
 * @param {import("./api.js").Cluster} cluster
 * @param {Incident[]} incidents
 */
export function showIncidents(cluster, incidents) {
  const pollTime = (cluster.samples.at(-1)?.time_s ?? 0) + cluster.wall_clock_offset_s;
  getElement("incident-panel").hidden = incidents.length === 0;
  updateChildren(
    "incident-columns",
    COLUMNS.map((label) => createElement("th", "", label)),
  );
  updateChildren("incidents", incidents.map((incident) => createRow(incident, pollTime)).reverse());
}
