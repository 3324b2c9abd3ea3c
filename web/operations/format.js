// Formats figures and times. An unknown figure is a dash.

export const UNKNOWN = "–";

const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/**
 * @param {(value: number) => string} formatKnownValue
 * @returns {(value: import("./api.js").Figure) => string}
 */
function createFormatter(formatKnownValue) {
  return (value) => (value === null ? UNKNOWN : formatKnownValue(value));
}

export const formatCount = createFormatter(integerFormat.format);
export const formatDelay = createFormatter((delayMs) => `${formatCount(delayMs)} ms`);
export const formatPercent = createFormatter((fraction) => `${Math.round(fraction * 100)}%`);
export const formatLoss = createFormatter((fraction) => `${(fraction * 100).toFixed(2)}%`);
export const formatRate = createFormatter((mbps) => {
  if (mbps >= 1e6) return `${(mbps / 1e6).toFixed(2)} Tbps`;
  if (mbps >= 1e3) return `${(mbps / 1e3).toFixed(1)} Gbps`;
  return `${mbps.toFixed(mbps < 100 ? 1 : 0)} Mbps`;
});

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/**
 * @param {import("./api.js").Cluster} cluster
 * @param {number} timeS On the dashboard's monotonic clock.
 * @returns {string}
 */
export function formatTime(cluster, timeS) {
  return formatWallTime(timeS + cluster.wall_clock_offset_s);
}

/**
 * Returns the local time, with the date unless that is today.
 * @param {number} unixTimeS
 * @returns {string}
 */
export function formatWallTime(unixTimeS) {
  const date = new Date(unixTimeS * 1000);
  const isToday = date.toDateString() === new Date().toDateString();
  const dateStyle = isToday ? undefined : "medium";
  return date.toLocaleString("en-GB", { dateStyle, timeStyle: "medium" });
}
