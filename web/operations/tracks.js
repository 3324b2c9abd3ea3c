// Each track's viewers, and its input against its declared rate and buffer.
import { createElement, getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { updateChildren } from "./patch.js";

/** @typedef {Omit<import("./api.js").Track, "viewers"> & {viewers: number | null}} Track */

/** @type {{label: string, createContent: (track: Track) => string | Node}[]} */
const COLUMNS = [
  { label: "State", createContent: createState },
  { label: "Viewers", createContent: (track) => formatCount(track.viewers) },
  { label: "Input", createContent: (track) => `${formatCount(track.input_kbps)} kbps` },
  { label: "Declared rate", createContent: (track) => `${formatCount(track.declared_kbps)} kbps` },
  { label: "Needed rate", createContent: (track) => `${formatCount(track.required_kbps)} kbps` },
  {
    label: "Declared buffer",
    createContent: ({ declared_buffer_kbit: size }) =>
      size > 0 ? `${formatCount(size)} kbit` : "none",
  },
  {
    label: "Needed buffer",
    createContent: (track) => `${formatCount(track.required_buffer_kbit)} kbit`,
  },
  { label: "Planned for", createContent: (track) => `${formatCount(track.planning_kbps)} kbps` },
];

/**
 * @param {Track} track
 * @returns {HTMLElement}
 */
function createState(track) {
  if (track.stopped || track.input_kbps === 0) {
    return createElement("div", "health critical", "no input");
  }
  if (track.misaligned) return createElement("div", "health critical", "misaligned");
  if (track.above_declared_rate) return createElement("div", "health warning", "above its rate");
  return createElement("div", "health good", "live");
}

/**
 * @param {Track} track
 * @returns {HTMLElement}
 */
function createTrackRow(track) {
  const header = createElement("th", "track-name", `${track.id} ${track.name}`);
  header.dataset.label = "Track";
  const cells = COLUMNS.map(({ label, createContent }) => {
    const cell = createElement("td", "", createContent(track));
    cell.dataset.label = label;
    return cell;
  });
  const row = createElement("tr", "", header, ...cells);
  row.id = row.dataset.key = `track-${track.id}`;
  return row;
}

/** @param {import("./api.js").Cluster} cluster */
export function showTracks({ tracks, samples }) {
  getElement("track-panel").hidden = tracks.length === 0;
  updateChildren(
    "track-columns",
    [{ label: "Track" }, ...COLUMNS].map(({ label }) => createElement("th", "", label)),
  );
  const hasEdgeAnswer = samples.at(-1)?.playing !== null;
  const rows = tracks.map((track) => (hasEdgeAnswer ? track : { ...track, viewers: null }));
  updateChildren("tracks", rows.map(createTrackRow));
}
