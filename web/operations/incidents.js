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

/** @param {Incident} incident */
function createRow(incident) {
  const { start_time_s: startTime, end_time_s: endTime } = incident;
  const duration = formatDuration((endTime ?? incident.last_time_s) - startTime);
  const openEnd = incident.is_open ? "continues" : "unknown: the dashboard was down";
  const texts = [
    incident.first_title.startsWith(incident.kind) ? incident.kind : `${incident.kind}: ${incident.first_title}`,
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
  const row = createElement("tr", "", ...cells);
  row.dataset.key = `${incident.kind} ${startTime}`;
  return row;
}

/** @param {Incident[]} incidents */
export function showIncidents(incidents) {
  getElement("incident-panel").hidden = incidents.length === 0;
  updateChildren(
    "incident-columns",
    COLUMNS.map((label) => createElement("th", "", label)),
  );
  updateChildren("incidents", incidents.map(createRow).reverse());
}
