// The low-delay format: one MP4 fragment per frame, appended through Media Source Extensions.
import { FragmentReader } from "./fragment_stream.js";
import { LivePositionController, VideoGapGuard } from "./live_position.js";

/** @import {Engine, EngineOptions} from "./engine.js" */
/** @import {Metadata, Tracks} from "./fragment_stream.js" */

const BACK_BUFFER_SECONDS = 20; // Longer than a keyframe interval.
const EVICTION_INTERVAL_SECONDS = 5;

export const MediaSourceClass = window.MediaSource ?? window.ManagedMediaSource;

/**
 * @param {EventTarget} target
 * @param {string} type
 */
function waitForEvent(target, type) {
  return new Promise((resolve) => target.addEventListener(type, resolve, { once: true }));
}

/** @implements {Engine} */
export class FragmentEngine {
  #video;
  #positionController;
  #gapGuard;
  #abortController = new AbortController();
  #mediaSource = new MediaSourceClass();
  /** @type {SourceBuffer | undefined} */
  #sourceBuffer;
  #trackLayout = "";
  /** @type {Metadata[]} From the current picture on. */
  #timeMappings = [];

  /**
   * @param {HTMLVideoElement} video
   * @param {EngineOptions} options
   * @param {boolean} isTranscoded Requests video that fogrelay play has decoded and encoded again.
   */
  constructor(video, options, isTranscoded) {
    this.#video = video;
    this.#positionController = new LivePositionController(video);
    this.#gapGuard = new VideoGapGuard(video);
    const url = `stream.mp4?audio=${options.audioIndex}${isTranscoded ? "&transcode" : ""}`;
    this.#loadStream(url).catch((error) => {
      if (this.#abortController.signal.aborted || video.error) return;
      const kind = error.name === "NotSupportedError" ? "unsupported" : "interrupted";
      options.handleFailure({ kind, detail: error.message });
    });
  }

  /** @param {boolean} hasOpenGop */
  followLivePosition(hasOpenGop) {
    this.#positionController.updatePosition(this.#timeMappings.at(-1)?.time_s ?? 0, hasOpenGop);
    this.#gapGuard.checkPlayback(!hasOpenGop);
  }

  getOriginTime() {
    const mapping = this.#timeMappings[0];
    return mapping && mapping.origin_time_ms + 1000 * (this.#video.currentTime - mapping.time_s);
  }

  stopLoading() {
    this.#abortController.abort();
  }

  destroy() {
    this.stopLoading();
    URL.revokeObjectURL(this.#video.src);
    this.#video.removeAttribute("src");
  }

  /** @param {string} url */
  async #loadStream(url) {
    this.#video.disableRemotePlayback = true; // ManagedMediaSource opens only then.
    this.#video.src = URL.createObjectURL(this.#mediaSource);
    await waitForEvent(this.#mediaSource, "sourceopen");
    const { signal } = this.#abortController;
    const response = await fetch(url, { signal });
    if (!response.ok || !response.body) throw new Error(await response.text());
    const reader = new FragmentReader(response.body);
    while (!signal.aborted) {
      const { metadata, bytes } = await reader.readFragment();
      this.#applyMetadata(metadata);
      await this.#appendMedia(bytes);
    }
  }

  /** @param {Uint8Array<ArrayBuffer>} bytes */
  async #appendMedia(bytes) {
    const buffer = /** @type {SourceBuffer} */ (this.#sourceBuffer);
    buffer.appendBuffer(bytes);
    await waitForEvent(buffer, "updateend");
    const end = this.#video.currentTime - BACK_BUFFER_SECONDS;
    if (buffer.buffered.length > 0 && end - buffer.buffered.start(0) > EVICTION_INTERVAL_SECONDS) {
      buffer.remove(0, end);
      await waitForEvent(buffer, "updateend");
    }
  }

  /** @param {Metadata} metadata */
  #applyMetadata(metadata) {
    if (metadata.tracks) this.#configureTracks(metadata.tracks);
    this.#timeMappings.push(metadata);
    while ((this.#timeMappings[1]?.time_s ?? Infinity) <= this.#video.currentTime) {
      this.#timeMappings.shift();
    }
  }

  /** @param {Tracks} tracks */
  #configureTracks(tracks) {
    const type = `${tracks.has_video ? "video" : "audio"}/mp4; codecs="${tracks.codecs}"`;
    if (!MediaSourceClass.isTypeSupported(type)) {
      throw new DOMException(`it has no decoder for ${tracks.codecs}`, "NotSupportedError");
    }
    const layout = `video=${tracks.has_video} audio=${tracks.has_audio}`;
    if (!this.#sourceBuffer) {
      this.#mediaSource.duration = Infinity;
      this.#sourceBuffer = this.#mediaSource.addSourceBuffer(type);
      this.#trackLayout = layout;
    } else if (layout === this.#trackLayout) {
      this.#sourceBuffer.changeType(type);
    } else {
      throw new Error("a SourceBuffer cannot add or remove a track");
    }
  }
}
