// Feeds the video element from the player's segments or from the overflow URL, and restarts it.
import { CdnSelector, isSameStreamUrl } from "../../player/cdn_source.js";
import { OverflowMonitor } from "../../player/overflow_monitor.js";
import { copyPictureToPoster } from "../../player/poster.js";
import { MediaBuffer, MediaSourceClass } from "./media_buffer.js";
import { OverflowPlayback } from "./overflow_playback.js";
import { StallDetector } from "./stall_detector.js";

/** @import {AudioTracks} from "../../player/audio_tracks.js" */
/** @import {CaptionTracks} from "../../player/caption_tracks.js" */
/** @import {Segment} from "./messages.js" */
/** @import {CdnProblem} from "./player_state.js" */
/** @import {Selection} from "./overflow_playback.js" */

const PROGRESS_TIMEOUT_MS = 1000;
const OVERFLOW_RETRY_INTERVAL_MS = 5000;

export class MediaElement {
  /** By the viewer or the autoplay policy. */
  isPaused = false;
  hasPlayed = false;
  /** The codecs that the browser has refused. */
  unsupportedCodecs = "";
  /** Since playback last advanced. */
  decodingErrorCount = 0;
  /** @type {AudioTracks | undefined} Set from the overflow's first playlist to the player's own video. */
  overflowAudioTracks;
  /** @type {CdnProblem | undefined} Why the overflow has last stopped. Its next progress clears it. */
  overflowProblem;
  #video;
  #captions;
  #originalPoster;
  #requestInitialization;
  #listeners = new AbortController();
  /** @type {MediaBuffer | undefined} */
  #buffer;
  /** @type {OverflowPlayback | undefined} */
  #overflow;
  #overflowUrl = "";
  #cdnSelector = new CdnSelector();
  #overflowStartTime = -Infinity;
  /** @type {number | undefined} When the overflow has played an ended match's last picture. */
  #overflowEndTime;
  #overflowMonitor = new OverflowMonitor();
  #mediaTime = 0;
  #progressTime = -Infinity;
  #stallDetector = new StallDetector();

  /**
   * @param {HTMLVideoElement} video
   * @param {CaptionTracks} captions
   * @param {() => void} requestInitialization Asks for an initialization segment.
   */
  constructor(video, captions, requestInitialization) {
    this.#captions = captions;
    this.#video = video;
    this.#originalPoster = video.poster;
    this.#requestInitialization = requestInitialization;
    /** @type {(target: EventTarget, type: string, listener: () => void) => void} */
    const addListener = (target, type, listener) =>
      target.addEventListener(type, listener, { signal: this.#listeners.signal });
    addListener(video, "error", () => {
      if (this.#tryRestartReplay()) return;
      console.warn(`fogrelay: the video element failed: ${video.error?.message}`);
      if (this.#buffer) this.decodingErrorCount++;
      this.#handleFailure();
    });
    addListener(video, "pause", () => {
      const isPausedByBrowser = video.error || video.ended || (document.hidden && video.muted);
      this.isPaused = video.paused && !isPausedByBrowser;
    });
    addListener(video, "play", () => (this.isPaused = false));
    addListener(video, "seeking", () => {
      this.#buffer?.handleSeek();
      if (this.#buffer?.isSeekBeforeBuffer) this.#tryRestartReplay();
    });
    addListener(video, "loadstart", () => this.#playVideo());
    addListener(document, "resume", () => this.#playVideo());
    addListener(document, "visibilitychange", () => this.#playVideo());
  }

  get isAdvancing() {
    return performance.now() - this.#progressTime < PROGRESS_TIMEOUT_MS;
  }

  /** Chromium pauses a muted video in a hidden tab. */
  get isSuspended() {
    return document.hidden && this.#video.paused;
  }

  get hasOverflowSource() {
    return this.#overflow !== undefined;
  }

  get hasPicture() {
    return this.#video.videoWidth > 0;
  }

  get isAtEnd() {
    return this.#buffer?.isAtEnd ?? false;
  }

  get isLive() {
    return this.#buffer?.isLive ?? true;
  }

  seekToLive() {
    this.#buffer?.seekToLive();
    this.isPaused = false;
    this.#playVideo();
  }

  /** Call it when the rendition changes. */
  clearDecodingErrors() {
    this.unsupportedCodecs = "";
    this.decodingErrorCount = 0;
  }

  getOriginTime() {
    return this.#buffer?.getOriginTime();
  }

  /**
   * Call it several times a second.
   * @param {Selection} selection For the overflow.
   */
  checkProgress(selection) {
    const video = this.#video;
    if (video.currentTime !== this.#mediaTime && !video.seeking && video.played.length > 0) {
      this.#progressTime = performance.now();
      this.#overflowMonitor.handleProgress();
      this.overflowProblem = undefined;
      this.decodingErrorCount = 0;
      this.hasPlayed = true;
      this.#stallDetector.resetDuration();
    }
    this.#mediaTime = video.currentTime;
    this.#buffer?.checkReplay();
    this.#checkOverflow();
    const canRetry = performance.now() - this.#overflowStartTime > OVERFLOW_RETRY_INTERVAL_MS;
    if (this.#overflowUrl && !this.#overflow && canRetry) {
      this.#handleFailure();
      this.#captions.clearCaptions();
      this.#overflowStartTime = performance.now();
      this.#overflowMonitor.startTimer();
      this.#overflow = new OverflowPlayback(video, {
        getUrl: () => this.#overflowUrl,
        handleFailure: () => this.#handleFailure(),
        reportProblem: (problem) => (this.overflowProblem = problem),
        captions: this.#captions,
        monitor: this.#overflowMonitor,
      });
    }
    this.#overflow?.setSelection(selection);
  }

  /**
   * @param {string[]} urls One of them plays until the next segment.
   * @param {boolean} hasMatchEnded
   */
  setOverflowUrls(urls, hasMatchEnded = false) {
    const url = this.#cdnSelector.selectUrl(urls);
    const isRenewal = isSameStreamUrl(url, this.#overflowUrl);
    this.#overflowUrl = url;
    this.#overflowEndTime = undefined;
    if (!url) this.overflowProblem = undefined;
    if (!isRenewal) {
      if (this.#overflow) this.#removeSource();
      this.#overflowStartTime = -Infinity;
      this.#overflowMonitor = new OverflowMonitor();
    }
    this.#overflowMonitor.requiresLivePlaylist = hasMatchEnded;
  }

  /** Call it several times a second after the end of a match. The overflow lags, so it plays on for its latency. */
  finishOverflow() {
    this.#overflowEndTime ??= performance.now() + 1000 * (this.#overflow?.getLatencySeconds() ?? 0);
    if (!this.#overflow || this.isPaused || performance.now() >= this.#overflowEndTime) this.setOverflowUrls([]);
  }

  /** @param {Segment} segment */
  appendSegment(segment) {
    const { mimeType } = segment;
    if (mimeType) {
      const isSupported = MediaSourceClass.isTypeSupported(mimeType);
      this.unsupportedCodecs = isSupported ? "" : (mimeType.split('"')[1] ?? mimeType);
      if (!isSupported || !this.#buffer?.canAppend(segment)) this.#removeSource();
      if (isSupported) {
        this.#buffer ??= new MediaBuffer(this.#video, segment, () => this.#handleFailure());
      }
    }
    if (!this.#overflow) {
      this.#overflowUrl = "";
      this.overflowAudioTracks = undefined;
    }
    this.#buffer?.appendSegment(segment);
    if (this.#buffer && !mimeType) this.#detectStall(segment.timeSeconds);
  }

  handleHeldChunk() {
    this.#buffer?.handleHeldChunk();
  }

  /** The next segment may be on another timeline. */
  clearMedia() {
    this.#overflowUrl = "";
    this.#removeSource();
    this.#captions.clearCaptions();
  }

  /** Removes all that belongs to the present match, also its last picture. */
  leaveMatch() {
    this.setOverflowUrls([]);
    this.clearMedia();
    this.overflowAudioTracks = this.overflowProblem = undefined;
    if (this.#originalPoster) this.#video.poster = this.#originalPoster;
    else this.#video.removeAttribute("poster");
  }

  destroy() {
    this.#listeners.abort();
    this.leaveMatch();
  }

  #checkOverflow() {
    if (!this.#overflow) return;
    this.overflowAudioTracks = this.#overflow.audioTracks ?? this.overflowAudioTracks;
    this.#overflow.followLivePosition();
    if (this.#overflowMonitor.detectStop(this.#video, this.isPaused)) this.#handleFailure();
  }

  /**
   * A decoder can stop without an error, as Chromium's does without a true keyframe.
   * @param {number} segmentSeconds
   */
  #detectStall(segmentSeconds) {
    if (this.#video.paused || document.hidden) this.#stallDetector.resetDuration();
    if (!this.#stallDetector.addSegment(segmentSeconds, performance.now() / 1000)) return;
    this.decodingErrorCount++;
    this.#handleFailure();
  }

  #playVideo() {
    if (this.isPaused || !this.#video.paused || !(this.#buffer ?? this.#overflow)) return;
    this.#video.play().catch((error) => {
      this.isPaused ||= error.name === "NotAllowedError"; // The other errors also cause an event.
    });
  }

  #tryRestartReplay() {
    const buffer = this.#buffer?.createReplayBuffer();
    if (!buffer) return false;
    this.#buffer = buffer;
    this.#stallDetector.resetDuration();
    return true;
  }

  #handleFailure() {
    if (this.#buffer) this.#requestInitialization();
    if (this.#overflow) this.#cdnSelector.handleFailure();
    this.#removeSource();
  }

  #removeSource() {
    if (!this.#buffer && !this.#overflow) return;
    copyPictureToPoster(this.#video);
    if (this.#overflow) {
      this.#overflow.destroy();
      this.#captions.clearCaptions();
    }
    this.#buffer = this.#overflow = undefined;
    this.#stallDetector.resetDuration();
    this.#progressTime = -Infinity;
    this.#video.removeAttribute("src");
    this.#video.load();
  }
}
