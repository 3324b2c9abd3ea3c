// Plays the stream, restarts playback when it fails or falls behind, and shows the player's status.
import { startHls, startMpegTs } from "./engines.js";

const CHECK_INTERVAL_MS = 250;
const STATUS_INTERVAL_MS = 1000;
const ERROR_RETRY_MS = 500;
const STALL_TIMEOUT_MS = 2000;
const START_TIMEOUT_MS = 15000; // Longer than a keyframe interval.
const MAX_BUFFERED_SECONDS = 2.2;
const BUFFERED_SECONDS_AFTER_SEEK = 1;

const parameters = new URLSearchParams(location.search);
const format = parameters.get("format") === "hls" ? "hls" : "ts";
const video = /** @type {HTMLVideoElement} */ (getElement("video"));

let stopEngine = () => {};
let isRestartScheduled = false;
let progressDeadline = 0;
let lastMediaTime = 0;
let isPlaying = false;
let lastError = "";
let playedCount = 0;
let lastIdleTime = 0; // When fogrelay play last reported no new chunk.
let startEngine = format === "hls" ? startHls : startMpegTs;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

function restartEngine() {
  stopEngine();
  isRestartScheduled = false;
  isPlaying = false;
  lastMediaTime = 0;
  progressDeadline = performance.now() + START_TIMEOUT_MS;
  stopEngine = startEngine(video, scheduleRestart);
}

/**
 * @param {string} [error]
 * @param {boolean} [isMediaError]
 */
function scheduleRestart(error, isMediaError) {
  // HLS omits audio other than AAC, so it plays streams that the browser refuses as MPEG-TS.
  if (isMediaError) {
    startEngine = startHls;
    lastError = error ?? "";
  }
  if (!isRestartScheduled) {
    isRestartScheduled = true;
    setTimeout(restartEngine, error ? ERROR_RETRY_MS : 0);
  }
}

function checkProgress() {
  const isPausedByViewer = video.paused && video.readyState >= video.HAVE_CURRENT_DATA;
  const hasAdvanced = video.currentTime !== lastMediaTime && video.played.length > 0;
  lastMediaTime = video.currentTime;
  if (hasAdvanced || isPausedByViewer) {
    isPlaying = true;
    lastError = "";
    getElement("message").textContent = "";
    progressDeadline = performance.now() + STALL_TIMEOUT_MS;
  } else if (performance.now() > progressDeadline) {
    // mpegts.js buffers nothing while it waits for audio that the PMT lists.
    const isStreamLive = performance.now() - lastIdleTime > START_TIMEOUT_MS;
    const isUndecodable = !isPlaying && (video.buffered.length > 0 || isStreamLive);
    scheduleRestart(isUndecodable ? "playback did not start" : undefined, isUndecodable);
  }
  const bufferedEnd = video.buffered.length > 0 ? video.buffered.end(video.buffered.length - 1) : 0;
  if (isPlaying && !video.paused && bufferedEnd - video.currentTime > MAX_BUFFERED_SECONDS) {
    video.currentTime = bufferedEnd - BUFFERED_SECONDS_AFTER_SEEK;
  }
}

async function updateStatus() {
  let message;
  try {
    const status = await (await fetch("status.json")).json();
    if (status.played_count === playedCount) {
      lastIdleTime = performance.now();
    }
    playedCount = status.played_count;
    const totalBytes = status.fog_bytes + status.edge_bytes;
    if (totalBytes > 0) {
      getElement("delay").textContent = `${status.delay_ms} ms`;
      getElement("fog-share").textContent = `${Math.round((100 * status.fog_bytes) / totalBytes)}%`;
    }
    getElement("skips").textContent = String(status.skipped_count);
    const limits = status.media_limits && ` Note: ${status.media_limits}.`;
    getElement("notice").textContent = status.message + limits;
    message = totalBytes > 0 ? "Waiting for video." : status.message;
    if (lastError) {
      message = `This browser could not play the stream (${lastError}). Retrying.`;
    }
    message += limits;
  } catch {
    lastIdleTime = performance.now();
    message = "fogrelay play is not reachable. Retrying.";
  }
  getElement("message").textContent = isPlaying ? "" : message;
  setTimeout(updateStatus, STATUS_INTERVAL_MS);
}

document.body.classList.toggle("embedded", parameters.has("embed"));
getElement(`format-${format}`).setAttribute("aria-current", "page");
video.addEventListener("error", () => scheduleRestart("decoding error", true));
video.addEventListener("loadeddata", () => {
  progressDeadline = performance.now() + 2 * STALL_TIMEOUT_MS;
});
restartEngine();
setInterval(checkProgress, CHECK_INTERVAL_MS);
updateStatus();
