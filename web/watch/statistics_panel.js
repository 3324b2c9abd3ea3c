// The technical figures below the video.
import { setText } from "../player/status_view.js";

/** @import {FogrelayPlayer, PlayerStatistics} from "../package/index.js" */

const UPDATE_INTERVAL_MS = 500;
const FOG_SHARE_SAMPLE_COUNT = 10;
const UNKNOWN = "–";

/** @param {number | null} milliseconds */
const formatSeconds = (milliseconds) =>
  milliseconds === null ? UNKNOWN : `${(milliseconds / 1000).toFixed(1)} s`;

/** @param {number} bitrateKbps */
export const formatBitrate = (bitrateKbps) => `${(bitrateKbps / 1000).toFixed(1)} Mbps`;

/**
 * @param {PlayerStatistics} statistics
 * @param {PlayerStatistics} earlierStatistics
 */
function showFigures(statistics, earlierStatistics) {
  const { bitrateKbps } = statistics;
  const fogBytes = statistics.fogBytes - earlierStatistics.fogBytes;
  const totalBytes = fogBytes + statistics.edgeBytes - earlierStatistics.edgeBytes;
  setText("delay", formatSeconds(statistics.delayMs));
  setText("rendition", totalBytes && bitrateKbps ? formatBitrate(bitrateKbps) : UNKNOWN);
  setText("startup", formatSeconds(statistics.startupMs));
  setText("stalls", formatSeconds(statistics.stallMs));
  setText("fog-share", totalBytes ? `${Math.round((100 * fogBytes) / totalBytes)}%` : UNKNOWN);
  setText("skips", String(statistics.skippedCount));
}

/** @param {FogrelayPlayer} player */
export function connectStatisticsPanel(player) {
  player.addEventListener("statechange", ({ detail }) => setText("cause", detail.detail || UNKNOWN));
  player.addEventListener("notice", ({ detail }) => setText("notice", detail.message));
  player.addEventListener("skip", ({ detail }) => {
    console.warn(`fogrelay: skipped chunk ${detail.sequence}: ${detail.reason}`);
  });
  /** @type {PlayerStatistics[]} */
  const samples = [];
  setInterval(() => {
    const statistics = player.getStatistics();
    if (samples.push(statistics) > FOG_SHARE_SAMPLE_COUNT) samples.shift();
    showFigures(statistics, samples[0] ?? statistics);
  }, UPDATE_INTERVAL_MS);
}
