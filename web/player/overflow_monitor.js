// Decides for both pages when the overflow must restart, and which playlists would repeat video.
import { isSignedUrl } from "./cdn_source.js";

// Without progress. It doubles with each restart, so that a slow connection can still start.
const MIN_TIMEOUT_MS = 6000;
const MAX_TIMEOUT_MS = 24000;
const MAX_PLAYLIST_AGE_MS = 3000;
const END_TOLERANCE_SECONDS = 1; // Playback can stall at the end of the shortest track.
const MAX_LAG_SEGMENT_COUNT = 1; // Of another rendition, or of a playlist that is still fresh.
const MAX_STALE_SEGMENT_COUNT = 300; // A longer step back is a new timeline.

/** Serves all playbacks of one overflow URL. */
export class OverflowMonitor {
  /** Between two matches, a playlist that has ended is the previous match. */
  requiresLivePlaylist = false;
  #progressTime = 0;
  #timeoutMs = MIN_TIMEOUT_MS;
  /** @type {{id: string, changeTime: number, hasEnded: boolean, wasLive: boolean} | undefined} */
  #playlist;
  /** Identifies a playlist that has stopped growing, whose end a restart would only repeat. */
  #exhaustedPlaylistId = "";
  #endSequence = 0;

  /** Call it when a playback starts. */
  startTimer() {
    this.#progressTime = performance.now();
  }

  handleProgress() {
    this.#timeoutMs = MIN_TIMEOUT_MS;
    this.startTimer();
  }

  /**
   * Returns true if the playback must restart. hls.js reports no error at the end of a playlist, or
   * if it seeks without end.
   * @param {HTMLVideoElement} video
   * @param {boolean} isPaused By the viewer or the autoplay policy.
   */
  detectStop(video, isPaused) {
    const isSuspended = document.hidden && video.paused && video.readyState >= video.HAVE_FUTURE_DATA;
    if (isPaused || isSuspended) this.startTimer();
    if (video.ended) return true;
    if (performance.now() - this.#progressTime <= this.#timeoutMs) return false;
    this.#timeoutMs = Math.min(2 * this.#timeoutMs, MAX_TIMEOUT_MS);
    return true;
  }

  /** @param {HTMLVideoElement} video It must still have the playback's source. */
  endPlayback(video) {
    if (!this.#playlist) return;
    const { id, changeTime, hasEnded, wasLive } = this.#playlist;
    const isExhausted = wasLive
      ? hasEnded || performance.now() - changeTime > MAX_PLAYLIST_AGE_MS
      : video.duration - video.currentTime < END_TOLERANCE_SECONDS;
    this.#exhaustedPlaylistId = isExhausted ? id : "";
    this.#playlist = undefined;
  }

  /**
   * Returns false if a playback must not start with this playlist.
   * @param {{live: boolean, partTarget: number, endSN: number, lastPartSn: number, lastPartIndex: number}} details
   */
  acceptPlaylist({ live, partTarget, endSN, lastPartSn, lastPartIndex }) {
    const id = [endSN, lastPartSn, lastPartIndex].join();
    // Only a live playlist has parts, so this one has the video of an earlier match.
    const isOfEndedMatch = !live && (partTarget > 0 || this.requiresLivePlaylist);
    if (!this.#playlist && (isOfEndedMatch || id === this.#exhaustedPlaylistId)) return false;
    const changeTime = id === this.#playlist?.id ? this.#playlist.changeTime : performance.now();
    this.#playlist = { id, changeTime, hasEnded: !live, wasLive: live || !!this.#playlist?.wasLive };
    return true;
  }

  /**
   * True if the last accepted playlist has not grown for longer than RFC 8216, 6.2.1 allows.
   * @param {number} targetDurationSeconds
   */
  hasPlaylistStopped(targetDurationSeconds) {
    return performance.now() - (this.#playlist?.changeTime ?? Infinity) > 1500 * targetDurationSeconds;
  }

  /**
   * Returns false for the stale playlist that a CDN serves while its packagers fail, into which
   * hls.js would seek back. Only a packager's numbers are known to increase across its restarts.
   * @param {string} playlist
   * @param {string} url
   */
  acceptPosition(playlist, url) {
    const firstSequence = /^#EXT-X-MEDIA-SEQUENCE:(\d+)/m.exec(playlist)?.[1];
    if (!firstSequence || !isSignedUrl(url)) return true;
    const endSequence = Number(firstSequence) + (playlist.match(/^#EXTINF:/gm)?.length ?? 0);
    const lagCount = this.#endSequence - endSequence;
    if (lagCount < 0 || lagCount > MAX_STALE_SEGMENT_COUNT) this.#endSequence = endSequence;
    return this.#endSequence - endSequence <= MAX_LAG_SEGMENT_COUNT;
  }
}
