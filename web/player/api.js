// The JSON documents of fogrelay play: see docs/playback.md.

const REQUEST_TIMEOUT_MS = 2500;

/**
 * @typedef {object} Status
 * @property {string} message
 * @property {string} interruption
 * @property {string} interruption_cause
 * @property {string} overflow_url
 * @property {string[]} overflow_urls
 * @property {number} max_bitrate_kbps
 * @property {number} cdn_max_bitrate_kbps
 * @property {string} media_limits
 * @property {number} skipped_count
 * @property {number} fog_bytes
 * @property {number} edge_bytes
 * @property {number} time_ms
 * @property {number} live_duration_ms
 * @property {boolean} needs_transcoding
 * @property {boolean} has_open_gop
 * @property {string[]} audio_languages
 * @property {number[]} audio_description_indices
 * @property {string[]} caption_channels
 *
 * @typedef {Record<string, {origin_time_ms: number, text: string}[]>} Captions By channel name.
 */

/**
 * Returns undefined if fogrelay play does not answer in time.
 * @param {string} path
 */
async function fetchDocument(path) {
  try {
    return await (await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })).json();
  } catch {
    return undefined;
  }
}

/** @returns {Promise<Status | undefined>} */
export const fetchStatus = () => fetchDocument("status.json");

/** @returns {Promise<Captions | undefined>} */
export const fetchCaptions = () => fetchDocument("captions.json");
