// Keeps playback close to the end of the buffered media.

export const REPLAY_SECONDS = 60; // How far a viewer of the browser player can seek back.
const WINDOW_MS = 2000; // Longer than the bursts in which a multiplexer sends audio.
// The chunks of one keyframe hold are reported less than this far apart.
const HOLD_TIMEOUT_MS = 400;
const MAX_HOLD_INTERVAL_MS = 10000;
export const MIN_TARGET_SECONDS = 0.3;
// Firefox decodes further ahead, and loses reordered frames whenever its decoder runs out of input:
// see journal/page-fragments.md.
const MIN_FIREFOX_TARGET_SECONDS = 0.7;
// In a lower rendition than before, the downlink has proved unreliable and may slow again: see
// journal/rendition-splicing.md.
const MIN_LOWERED_TARGET_SECONDS = 1;
const MAX_TARGET_SECONDS = 1.2;
const TARGET_INCREASE_SECONDS = 0.15;
const TARGET_DECAY_INTERVAL_MS = 30000;
const TOLERANCE_SECONDS = 0.08;
const SEEK_THRESHOLD_SECONDS = 0.7;
// At the start, the media since the last keyframe can arrive in a burst.
const START_DURATION_MS = 2000;
const START_SEEK_THRESHOLD_SECONDS = 0.4;
// After an underrun, playback should resume this soon after this much media has arrived.
const RESUME_TIMEOUT_MS = 80;
const RESUME_BUFFER_SECONDS = 0.2;

/** Shortens the freezes that a slowing downlink causes, in either format. */
export class UnderrunGuard {
  /** The picture is smaller than it has been. */
  isLowered = false;
  #video;
  #maxWidth = 0;
  #resumeDeadline = Infinity;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
  }

  /**
   * Call it several times a second.
   * @param {boolean} canSeek
   */
  checkPlayback(canSeek) {
    const { buffered, currentTime, readyState, seeking, videoWidth } = this.#video;
    this.#maxWidth = Math.max(this.#maxWidth, videoWidth);
    this.isLowered = videoWidth < this.#maxWidth;
    if (readyState >= HTMLMediaElement.HAVE_FUTURE_DATA || seeking || buffered.length === 0) {
      this.#resumeDeadline = Infinity;
    } else if (buffered.end(buffered.length - 1) - currentTime < RESUME_BUFFER_SECONDS) {
      this.#resumeDeadline = performance.now() + RESUME_TIMEOUT_MS;
    } else if (canSeek && performance.now() > this.#resumeDeadline) {
      // Chromium waits for more media after each underrun than after the last. A seek resets that.
      this.#video.currentTime += 0.001;
      this.#resumeDeadline = Infinity;
    }
  }
}

/** At a gap in the buffered video, Chromium plays only the audio for 3 s, unless the page seeks. */
export class VideoGapGuard {
  #video;
  #lastPositionSeconds = Infinity;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
  }

  /**
   * Call it several times a second. Seeks once after the position has passed the end of a gap.
   * @param {boolean} canSeek
   */
  checkPlayback(canSeek) {
    const { buffered, currentTime, played, seeking } = this.#video;
    const lastPositionSeconds = this.#lastPositionSeconds;
    this.#lastPositionSeconds = currentTime;
    if (!canSeek || seeking || played.length === 0) return;
    // A seek across the gap starts a new played range.
    const startSeconds = Math.max(lastPositionSeconds, played.start(played.length - 1));
    for (let index = 1; index < buffered.length; index++) {
      if (startSeconds < buffered.start(index) && buffered.start(index) <= currentTime) {
        this.#video.currentTime = currentTime + 0.001;
      }
    }
  }
}

/** Steers the minimum buffer level of the last WINDOW_MS to a target that each underrun raises. */
export class LivePositionController {
  /** The video may have B-frames. */
  isReordered = true;
  #video;
  #targetSeconds = MIN_TARGET_SECONDS;
  #targetChangeTime = 0;
  #wasPlaying = false;
  #heldChunkTime = -Infinity;
  #holdStartTime = -Infinity;
  #holdIntervalMs = Infinity;
  #underrunGuard;
  #startTime = performance.now();
  /** @type {{time: number, endSeconds: number}[]} */
  #samples = [];

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
    this.#underrunGuard = new UnderrunGuard(video);
  }

  /** Call it for each chunk that waits in or behind a held keyframe. */
  handleHeldChunk() {
    const now = performance.now();
    if (now - this.#heldChunkTime > HOLD_TIMEOUT_MS) {
      this.#holdIntervalMs = now - this.#holdStartTime;
      this.#holdStartTime = now;
    }
    this.#heldChunkTime = now;
  }

  /**
   * @param {number} endSeconds The decoding time of the last frame. With reordered frames, the
   *   buffered range ends later than the pictures that a decoder can output.
   * @param {boolean} hasOpenGop Limits seeks to the first GOP of the last buffered range.
   */
  updatePosition(endSeconds, hasOpenGop = false) {
    const video = this.#video;
    if (video.buffered.length === 0) return;
    const now = performance.now();
    this.#updateTarget(now);
    this.#samples = this.#samples.filter((sample) => now - sample.time < this.#getWindowMs(now));
    this.#samples.push({ time: now, endSeconds });
    // Each sample is extrapolated to `now`, so that past changes of the rate have no influence.
    const ends = this.#samples.map((sample) => sample.endSeconds + (now - sample.time) / 1000);
    const excess = Math.min(...ends) - video.currentTime - this.#targetSeconds;

    const rangeStart = video.buffered.start(video.buffered.length - 1);
    const rangeEnd = video.buffered.end(video.buffered.length - 1);
    const isBeforeGap = video.currentTime < rangeStart && !this.#wasPlaying;
    // Without audio, Chromium's media clock runs on while the browser or the device is suspended.
    const isPastEnd = !video.seeking && video.currentTime > rangeEnd + MIN_TARGET_SECONDS;
    const isFarBehind =
      now - this.#startTime < START_DURATION_MS
        ? endSeconds - video.currentTime - this.#targetSeconds > START_SEEK_THRESHOLD_SECONDS
        : excess > SEEK_THRESHOLD_SECONDS;
    // The first GOP contains the live position of the start time.
    const initialEndSeconds = endSeconds - (now - this.#startTime) / 1000;
    const maxSeekSeconds = hasOpenGop
      ? Math.max(rangeStart + TOLERANCE_SECONDS, initialEndSeconds)
      : Infinity;
    const canSeek = !video.seeking && maxSeekSeconds - video.currentTime > TOLERANCE_SECONDS;
    if (isBeforeGap || isPastEnd || (isFarBehind && canSeek)) {
      if (endSeconds - this.#targetSeconds >= rangeStart) {
        video.currentTime = Math.min(endSeconds - this.#targetSeconds, maxSeekSeconds);
        this.#samples = [];
      }
    } else if (Math.abs(excess) > TOLERANCE_SECONDS) {
      video.playbackRate = excess > 0 ? 1.1 : 0.94;
    } else if (excess * (video.playbackRate - 1) < 0) {
      video.playbackRate = 1;
    }
    this.#underrunGuard.checkPlayback(!hasOpenGop);
  }

  /**
   * While keyframes are held, the window includes the latest hold.
   * @param {number} now
   */
  #getWindowMs(now) {
    const isHolding = Math.max(this.#holdIntervalMs, now - this.#holdStartTime) < MAX_HOLD_INTERVAL_MS;
    return isHolding ? Math.max(WINDOW_MS, this.#holdIntervalMs + HOLD_TIMEOUT_MS) : WINDOW_MS;
  }

  /** @param {number} now */
  #updateTarget(now) {
    const isPlaying = this.#video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
    // The window allows for a hold, so a higher target would add its delay twice.
    const isHeld = now - this.#heldChunkTime < HOLD_TIMEOUT_MS;
    const hasUnderrun = this.#wasPlaying && !isPlaying && !this.#video.seeking && !isHeld;
    this.#wasPlaying = isPlaying;
    if (hasUnderrun || now - this.#targetChangeTime > TARGET_DECAY_INTERVAL_MS) {
      const target = this.#targetSeconds + (hasUnderrun ? 1 : -1) * TARGET_INCREASE_SECONDS;
      this.#targetSeconds = Math.min(target, MAX_TARGET_SECONDS);
      this.#targetChangeTime = now;
    }
    const losesFrames = this.isReordered && "mozPaintedFrames" in this.#video;
    const minTarget = losesFrames ? MIN_FIREFOX_TARGET_SECONDS : MIN_TARGET_SECONDS;
    const loweredTarget = this.#underrunGuard.isLowered ? MIN_LOWERED_TARGET_SECONDS : 0;
    this.#targetSeconds = Math.max(this.#targetSeconds, minTarget, loweredTarget);
  }
}
