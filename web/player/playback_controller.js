// Starts, pauses and restarts the engine. It restarts only while fogrelay play receives new media,
// so an interruption leaves a still picture and repeats nothing.
import { CdnSelector, combineLimits, isSameStreamUrl } from "./cdn_source.js";
import { FragmentEngine, MediaSourceClass } from "./fragment_engine.js";
import { HlsEngine, startNativeHls } from "./hls_engine.js";
import { OverflowMonitor } from "./overflow_monitor.js";
import { copyPictureToPoster } from "./poster.js";

/** @import {Status} from "./api.js" */
/** @import {Engine, EngineFailure, EngineOptions} from "./engine.js" */

const PROGRESS_TIMEOUT_MS = 1000;
// These three are durations of media that fogrelay play has received.
const STALL_TIMEOUT_MS = 4000;
const LOAD_TIMEOUT_MS = 15000; // Longer than a keyframe interval.
const HLS_START_DELAY_MS = 1500; // HLS starts this far behind the live position at most.
// The requested format is tried again after this interval, which doubles with each decoding error.
const INITIAL_TRANSCODING_INTERVAL_MS = 60000;
const OVERFLOW_RETRY_INTERVAL_MS = 3000;
// Open GOPs allow no seek. A faster playback rate removes a smaller lag, and a restart a larger one.
const MAX_OPEN_GOP_LAG_SECONDS = 4;

export class PlaybackController {
  isPausedByViewer = false;
  /** Why the browser cannot play the original video. Empty unless the video is transcoded. */
  transcodingCause = "";
  /** Why the browser cannot play the transcoded video either. */
  mediaError = "";
  /** @type {import("./audio_tracks.js").AudioTracks | undefined} Set if the overflow has several. */
  overflowAudioTracks;
  #video;
  #format;
  /** @type {Engine | undefined} */
  #engine;
  #audioIndex = 0;
  #maxBitrateKbps = 0;
  #needsRestart = true;
  #hasOpenGop = false;
  #overflowUrl = ""; // Plays while the viewer waits for admission, or no edge answers.
  #cdnSelector = new CdnSelector();
  #overflowRetryTime = 0;
  #overflowMonitor = new OverflowMonitor();
  #liveDurationMs = 0;
  #unplayedDurationMs = 0; // Received since playback last advanced.
  #lastMediaTime = 0;
  #lastProgressTime = -Infinity;
  #transcodingEndTime = 0;
  #transcodingIntervalMs = INITIAL_TRANSCODING_INTERVAL_MS;

  /**
   * @param {HTMLVideoElement} video
   * @param {"ts" | "hls"} format
   */
  constructor(video, format) {
    this.#video = video;
    this.#format = format;
    video.addEventListener("error", () => {
      // hls.js also seeks by itself, such as across a gap.
      const isCausedBySeek = this.#hasOpenGop && video.seeking && video.played.length > 0;
      const kind = isCausedBySeek ? "interrupted" : "undecodable";
      this.#handleFailure({ kind, detail: "its decoder reported an error" });
    });
    video.addEventListener("pause", () => {
      const isPausedByBrowser = video.error || video.ended || (document.hidden && video.muted);
      if (video.paused && !isPausedByBrowser) this.#pausePlayback();
    });
    video.addEventListener("play", () => {
      if (!this.isPausedByViewer) return;
      this.isPausedByViewer = false;
      this.#requestRestart();
    });
    for (const type of ["resume", "visibilitychange"]) {
      document.addEventListener(type, () => {
        if (video.paused && !this.isPausedByViewer) this.#playVideo();
      });
    }
  }

  get isPlaying() {
    return performance.now() - this.#lastProgressTime < PROGRESS_TIMEOUT_MS;
  }

  get hasOverflowSource() {
    return this.#overflowUrl !== "";
  }

  get hasPicture() {
    return this.#video.videoWidth > 0 || (this.#video.readyState === 0 && !!this.#video.poster);
  }

  getOriginTime() {
    return this.#video.played.length > 0 ? this.#engine?.getOriginTime() : undefined;
  }

  /** @param {number} index */
  selectAudioTrack(index) {
    if (this.hasOverflowSource && index === this.#audioIndex) return;
    this.#audioIndex = index;
    this.#needsRestart = true;
  }

  /** Call it several times a second. */
  checkProgress() {
    const video = this.#video;
    if (video.paused) return;
    this.#followLivePosition();
    if (video.currentTime !== this.#lastMediaTime && !video.seeking && video.played.length > 0) {
      this.#lastProgressTime = performance.now();
      this.#unplayedDurationMs = 0;
      this.mediaError = "";
      this.#overflowMonitor.handleProgress();
    }
    this.#lastMediaTime = video.currentTime;
  }

  /** @param {Status} status */
  handleStatus(status) {
    this.#unplayedDurationMs += Math.max(0, status.live_duration_ms - this.#liveDurationMs);
    this.#liveDurationMs = status.live_duration_ms;
    // The status describes the newest media. Until a restart, the buffer can hold older open GOPs.
    this.#hasOpenGop = status.has_open_gop || (this.#hasOpenGop && !this.#needsRestart);
    this.checkProgress();
    const hasMedia = this.#video.readyState >= HTMLMediaElement.HAVE_METADATA;
    if (this.#unplayedDurationMs > (hasMedia ? STALL_TIMEOUT_MS : LOAD_TIMEOUT_MS)) {
      const hasNoPicture = hasMedia && this.#video.played.length === 0 && !document.hidden;
      const kind = hasNoPicture ? "undecodable" : "interrupted";
      this.#handleFailure({ kind, detail: "its decoder produced no picture" });
    }
    const overflowUrl = this.#cdnSelector.selectUrl(status.overflow_urls);
    if (!isSameStreamUrl(overflowUrl, this.#overflowUrl)) {
      // After an admission, the engine keeps playing until fogrelay play has media.
      if (status.interruption) this.#engine?.stopLoading();
      this.#needsRestart = true;
      this.#overflowMonitor = new OverflowMonitor();
      this.#overflowRetryTime = 0;
    }
    this.#overflowUrl = overflowUrl;
    this.#overflowMonitor.requiresLivePlaylist = status.interruption_cause === "ended";
    this.#maxBitrateKbps = combineLimits(status.max_bitrate_kbps, status.cdn_max_bitrate_kbps);
    const audioTracks = this.#engine?.getAudioTracks?.() ?? this.overflowAudioTracks;
    this.overflowAudioTracks = this.hasOverflowSource ? audioTracks : undefined;
    const playsOverflow = this.#overflowUrl && !this.#needsRestart;
    if (playsOverflow && this.#overflowMonitor.detectStop(this.#video, this.isPausedByViewer)) {
      this.#handleFailure({ kind: "interrupted", detail: "the overflow has stopped" });
    }
    if (status.needs_transcoding) {
      this.#needsRestart ||= !this.transcodingCause;
      this.transcodingCause = "browsers cannot decode its format";
    } else if (this.transcodingCause && performance.now() > this.#transcodingEndTime) {
      this.transcodingCause = "";
      this.#needsRestart = true;
    }
    if (this.#needsRestart) this.#requestRestart();
  }

  #followLivePosition() {
    const hasOpenGop = this.#hasOpenGop && !this.transcodingCause;
    this.#engine?.followLivePosition(hasOpenGop);
    const { buffered, currentTime, played, seeking } = this.#video;
    if (!hasOpenGop || !MediaSourceClass || seeking || !played.length || !buffered.length) return;
    if (buffered.end(buffered.length - 1) - currentTime > MAX_OPEN_GOP_LAG_SECONDS) {
      this.#handleFailure({ kind: "interrupted", detail: "playback has fallen behind" });
    }
  }

  /** @param {EngineFailure} failure */
  #handleFailure({ kind, detail }) {
    if (this.#needsRestart) return;
    this.#needsRestart = true; // At the next status, which limits the rate of restarts.
    this.#engine?.stopLoading();
    // The random part keeps all waiting viewers from returning to a failed CDN at once.
    this.#overflowRetryTime = performance.now() + (1 + Math.random()) * OVERFLOW_RETRY_INTERVAL_MS;
    if (this.#overflowUrl) this.#cdnSelector.handleFailure();
    if (kind === "interrupted" || this.#overflowUrl) return;
    if (this.transcodingCause || !MediaSourceClass) {
      this.mediaError = detail;
      return;
    }
    this.transcodingCause = detail;
    this.#transcodingEndTime =
      kind === "unsupported" ? Infinity : performance.now() + this.#transcodingIntervalMs;
    this.#transcodingIntervalMs *= 2;
    queueMicrotask(() => this.#requestRestart()); // The engine's callback must return first.
  }

  #requestRestart() {
    const usesHls = !MediaSourceClass || (this.#format === "hls" && !this.transcodingCause);
    const overflowUrl = this.#overflowUrl;
    const canStart = overflowUrl
      ? performance.now() >= this.#overflowRetryTime
      : this.#liveDurationMs > (usesHls ? HLS_START_DELAY_MS : 0);
    this.#needsRestart = this.isPausedByViewer || !canStart;
    if (this.#needsRestart) return;

    const video = this.#video;
    copyPictureToPoster(video);
    this.#engine?.destroy();
    this.#unplayedDurationMs = 0;
    /** @type {EngineOptions} */
    const options = {
      audioIndex: this.#audioIndex,
      maxBitrateKbps: this.#maxBitrateKbps,
      handleFailure: (failure) => this.#handleFailure(failure),
    };
    if (usesHls || overflowUrl) {
      this.#engine = MediaSourceClass
        ? new HlsEngine(video, options, () => this.#overflowUrl, this.#overflowMonitor)
        : startNativeHls(video, overflowUrl);
    } else {
      this.#engine = new FragmentEngine(video, options, this.transcodingCause !== "");
    }
    this.#playVideo();
  }

  #playVideo() {
    this.#video.play().catch((error) => {
      // The browser's autoplay policy. The other errors also cause an event or a restart.
      if (error.name === "NotAllowedError") this.#pausePlayback();
    });
  }

  #pausePlayback() {
    this.isPausedByViewer = this.#needsRestart = true;
    this.#engine?.stopLoading();
  }
}
