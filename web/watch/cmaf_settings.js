// The operator's cmaf.json, which docs/own-players.md describes.
import { describeError, fetchResource } from "../package/src/resource_loading.js";

/** @import {Status} from "../package/src/messages.js" */

/**
 * @typedef {object} SiteSettings Those of one stream.
 * @property {string} [manifestUrl]
 * @property {string} [backupCdnUrl]
 * @property {object} [shaka]
 * @property {Record<string, {manifestUrl?: string}>} [streams]
 * @property {boolean} [isManifestShared] The site names manifestUrl also for other streams.
 */

export const DEFAULT_STREAM_NAME = "main"; // An origin's default.

/**
 * The file is optional.
 * @param {string} streamName
 * @returns {Promise<SiteSettings | undefined>}
 */
async function fetchFile(streamName) {
  const response = await fetchResource(`cmaf.json?stream=${encodeURIComponent(streamName)}`).catch((error) => {
    if (describeError(error) !== "HTTP status 404") throw new Error(`Cannot load cmaf.json (${describeError(error)})`);
  });
  return response?.json().catch((error) => {
    throw new Error(`cmaf.json is invalid (${describeError(error)})`);
  });
}

/**
 * @param {string} streamName
 * @returns {Promise<SiteSettings>}
 */
export async function fetchSettings(streamName) {
  const file = await fetchFile(streamName);
  const ownSettings = file?.streams?.[streamName];
  // A server can also select the manifest by the request's query.
  const isManifestShared =
    !["", DEFAULT_STREAM_NAME].includes(streamName) &&
    Boolean(file?.manifestUrl && !ownSettings?.manifestUrl) &&
    (await fetchFile(""))?.manifestUrl === file?.manifestUrl;
  return { ...file, ...ownSettings, isManifestShared };
}

/**
 * A shared manifest is that of the first CMAF stream that has none of its own. Returns undefined if only the
 * list of the streams can tell.
 * @param {SiteSettings} settings
 * @param {string} streamName
 * @param {Status["streams"]} streams Empty until an edge has answered.
 */
export function isOwnManifest(settings, streamName, streams) {
  if (!settings.isManifestShared) return true;
  if (streams.length === 0) return undefined;
  return streams.find(({ name, isCmaf }) => isCmaf && !settings.streams?.[name]?.manifestUrl)?.name === streamName;
}
