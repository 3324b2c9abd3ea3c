// Chooses how far the CMAF page plays behind the packager. Shaka Player takes the delay from its settings before it
// knows the length of the segments, so the page writes it into the manifest.

const LOW_LATENCY_DELAY_SECONDS = 2.5;
// Without a CDN, the segments from before the join are missing. The page starts at this delay, and plays slower
// until it has the usual one.
const JOIN_DELAY_SECONDS = 1.2;
const JOIN_PLAYBACK_RATE = 0.92;
// A whole segment takes its own duration to arrive, and the player can learn of it one more later.
const SEGMENT_COUNT = 3;
const JOIN_SEGMENT_COUNT = 2;

export const JOIN_SETTINGS = {
  // The detection of captions and the tolerance read earlier segments.
  manifest: { hls: { liveSegmentsDelay: JOIN_SEGMENT_COUNT, disableClosedCaptionsDetection: true } },
  streaming: { inaccurateManifestTolerance: 0 },
};
export const LOW_LATENCY_JOIN_SETTINGS = {
  streaming: {
    liveSync: {
      enabled: true,
      minPlaybackRate: JOIN_PLAYBACK_RATE,
      maxPlaybackRate: 1,
      targetLatency: LOW_LATENCY_DELAY_SECONDS - JOIN_DELAY_SECONDS, // It adds to the manifest's delay.
      targetLatencyTolerance: 0.1,
    },
  },
};

/** @param {string} manifest */
export const isLowLatency = (manifest) => /#EXT-X-PART-INF|availabilityTimeComplete=["']false/.test(manifest);

/**
 * Returns 0 unless the attribute is a duration of under a minute.
 * @param {Element} element
 * @param {string} name
 */
const readSeconds = (element, name) => Number(/^PT(?:0H)?(?:0M)?([\d.]+)S$/.exec(element.getAttribute(name) ?? "")?.[1] ?? 0);

/**
 * @param {string} manifest
 * @param {boolean} hasCdn
 */
export function insertDelay(manifest, hasCdn) {
  const lowLatencySeconds = hasCdn ? LOW_LATENCY_DELAY_SECONDS : JOIN_DELAY_SECONDS;
  if (manifest.startsWith("#EXTM3U")) return manifest.replace(/PART-HOLD-BACK=[\d.]+/, `PART-HOLD-BACK=${lowLatencySeconds}`);
  const document = new DOMParser().parseFromString(manifest, "application/xml");
  const mpd = document.documentElement;
  if (mpd.localName !== "MPD" || document.querySelector("parsererror")) return manifest;
  const segmentSeconds = readSeconds(mpd, "maxSegmentDuration");
  const seconds = isLowLatency(manifest) ? lowLatencySeconds : segmentSeconds * (hasCdn ? SEGMENT_COUNT : JOIN_SEGMENT_COUNT);
  const suggestedSeconds = mpd.hasAttribute("suggestedPresentationDelay") ? readSeconds(mpd, "suggestedPresentationDelay") || Infinity : 0;
  if (!seconds || (hasCdn && suggestedSeconds >= seconds)) return manifest;
  mpd.setAttribute("suggestedPresentationDelay", `PT${seconds}S`);
  return new XMLSerializer().serializeToString(document);
}
