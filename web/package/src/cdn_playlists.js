// The public CDN playlists of a stream.

const PLACEHOLDER = "{stream}";

/**
 * Follows the rules of create_cdn_fallback in src/media/playback/cdn_fallback.h.
 * @param {string} description The text of cluster.json.
 * @param {string} streamName
 */
export function listPlaylistUrls(description, streamName) {
  /** @type {Record<string, string | undefined>} */
  const settings = JSON.parse(description).settings;
  return [settings.cdn_playlist_url ?? "", settings.backup_cdn_playlist_url ?? ""]
    .filter((url) => /^https?:\/\//.test(url) && (!streamName || url.includes(PLACEHOLDER)))
    .map((url) => url.replace(streamName ? PLACEHOLDER : /\{stream\}\/?/, encodeURIComponent(streamName)));
}
