// The message over the picture, and the figures below it.

/** @import {Status} from "./api.js" */
/** @import {PlaybackController} from "./playback_controller.js" */

const UNKNOWN = "–";
const FOG_SHARE_WINDOW_MS = 5000;
const NO_ANSWER_MESSAGE =
  "fogrelay play does not answer. Check that it is running. Playback resumes automatically.";

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Leaves equal text untouched, so that it stays selected and a screen reader does not repeat it.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

/** @param {Status} status */
function formatLimits(status) {
  return status.media_limits && ` Note: ${status.media_limits}.`;
}

/**
 * @param {Status | undefined} status
 * @param {PlaybackController} playback
 */
function explainStillPicture(status, playback) {
  if (!status) return NO_ANSWER_MESSAGE;
  if (status.interruption) return status.interruption;
  if (playback.isPausedByViewer) return "";
  if (playback.isPlaying) return `Sound only.${formatLimits(status)}`;
  if (playback.mediaError) {
    return `This browser cannot play the stream: ${playback.mediaError}. Try another browser.`;
  }
  return `Waiting for video.${playback.hasPicture ? "" : formatLimits(status)}`;
}

/**
 * @param {Status | undefined} status
 * @param {PlaybackController} playback
 */
export function showMessage(status, playback) {
  const isMoving = playback.isPlaying && playback.hasPicture;
  setText("message", isMoving ? "" : explainStillPicture(status, playback));
}

/** Only the top layer is visible above a video element in full screen. */
export function updateMessageLayer() {
  const message = getElement("message");
  message.popover = document.fullscreenElement ? "manual" : null;
  if (message.popover) message.showPopover?.();
}

/** @type {Status[]} */
let recentStatuses = [];

/**
 * Returns the share of fog nodes in the recent bytes, or NaN if there were none.
 * @param {Status} status
 */
function measureFogShare(status) {
  recentStatuses = [...recentStatuses, status].filter(
    // After a restart of fogrelay play, the counters are lower.
    (earlier) =>
      status.time_ms - earlier.time_ms < FOG_SHARE_WINDOW_MS &&
      earlier.fog_bytes <= status.fog_bytes &&
      earlier.edge_bytes <= status.edge_bytes,
  );
  const [oldest = status] = recentStatuses;
  const fogBytes = status.fog_bytes - oldest.fog_bytes;
  return fogBytes / (fogBytes + status.edge_bytes - oldest.edge_bytes);
}

/**
 * @param {Status | undefined} status
 * @param {PlaybackController} playback
 */
export function showFigures(status, playback) {
  const originTime = playback.isPlaying && playback.getOriginTime();
  const delaySeconds = status && originTime && (status.time_ms - originTime) / 1000;
  setText("delay", delaySeconds ? `${delaySeconds.toFixed(1)} s` : UNKNOWN);
  const fogShare = status ? measureFogShare(status) : NaN;
  setText("fog-share", Number.isNaN(fogShare) ? UNKNOWN : `${Math.round(100 * fogShare)}%`);
  setText("skips", String(status?.skipped_count ?? UNKNOWN));
  const cause = playback.transcodingCause;
  const transcodingNote = cause && ` The video is transcoded for this browser, because ${cause}.`;
  setText("notice", status ? status.message + formatLimits(status) + transcodingNote : UNKNOWN);
}
