// Checks the options that FogrelayPlayer and FogrelayGateway have in common.

/** @import {SessionOptions} from "../index.js" */

const MAX_BITRATE_KBPS = 1e9;

/**
 * @param {boolean} isValid
 * @param {string} message
 */
export function checkArgument(isValid, message) {
  if (!isValid) throw new TypeError(message);
}

/** @param {number} value */
export function checkMaxBitrate(value) {
  const isValid = Number.isFinite(value) && value >= 0 && value <= MAX_BITRATE_KBPS;
  checkArgument(isValid, `maxBitrateKbps must be a number from 0 to ${MAX_BITRATE_KBPS}, not ${value}`);
  return value;
}

/**
 * Returns the options with their defaults.
 * @param {SessionOptions} options
 */
export function checkSessionOptions({ clusterUrl, getToken, stream = "", maxBitrateKbps = 0, edgeOnly = false }) {
  const isUrl = clusterUrl instanceof URL || (typeof clusterUrl === "string" && clusterUrl !== "");
  checkArgument(isUrl, `clusterUrl must be a URL, not ${clusterUrl}`);
  checkArgument(typeof getToken === "function", "getToken must be a function");
  checkArgument(typeof stream === "string", `stream must be a string, not ${stream}`);
  checkArgument(typeof edgeOnly === "boolean", `edgeOnly must be a boolean, not ${edgeOnly}`);
  return { clusterUrl, getToken, stream, maxBitrateKbps: checkMaxBitrate(maxBitrateKbps), edgeOnly };
}
