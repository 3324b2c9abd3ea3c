// Low-Latency HLS, through hls.js or the browser itself.
/* global Hls */
import { describeHlsAudio } from "./audio_tracks.js";
import { Cta608Parser } from "../vendor/cml-608.js";
import { CaptionTracks } from "./caption_tracks.js";
import { CdnCredentials } from "./cdn_source.js";
import { ContinuousDates } from "./continuous_dates.js";
import { createHlsPlayer, limitBitrate } from "./hls_player.js";
import { UnderrunGuard, VideoGapGuard } from "./live_position.js";
import { OverflowCaptions } from "./overflow_captions.js";
import { createOverflowSegmentLoader, hasStartVersions } from "./overflow_segment_loader.js";
import { createPlaylistLoader } from "./playlist_loader.js";

/**
 * @import {Engine, EngineOptions} from "./engine.js"
 * @import {OverflowMonitor} from "./overflow_monitor.js"
 * @typedef {{fatal: boolean, type: string, details: string, response?: {code: number}}} HlsError
 */

const MULTIVARIANT_PLAYLIST_URL = "hls/index.m3u8";
// The video with the first audio track, which hls.js need not align: see journal/page-recovery.md.
const MAIN_PLAYLIST_URL = "hls/media.m3u8";
const SEEK_THRESHOLD_SECONDS = 1.5; // hls.js removes a smaller excess delay by playing faster.
const LOWERED_EXTRA_DELAY_SECONDS = 1; // In a lower rendition than before.
const TIME_ROUNDING_SECONDS = 0.001;

/** Requests the versions of the media for a decoder that stops at its first error. */
function createSegmentLoader() {
  let firstSegmentNumber = Infinity;
  return class extends Hls.DefaultConfig.loader {
    /**
     * @param {{url: string, frag: {type: string, sn: number | "initSegment"}}} context
     * @param {unknown[]} otherArguments
     */
    load(context, ...otherArguments) {
      const { type, sn: segmentNumber } = context.frag;
      if (type === "main" && segmentNumber !== "initSegment") {
        firstSegmentNumber = Math.min(firstSegmentNumber, segmentNumber);
        context.url += segmentNumber === firstSegmentNumber ? "?start" : "?strict";
      }
      super.load(context, ...otherArguments);
    }
  };
}

/**
 * Removes the discontinuity tags. The timestamps continue across them, but hls.js would shift
 * reordered frames there, and Firefox would then discard a keyframe interval.
 * @param {string} playlist
 */
function removeDiscontinuities(playlist) {
  return playlist.replace(/^#EXT-X-DISCONTINUITY.*\n/gm, "");
}

/** @implements {Engine} */
export class HlsEngine {
  /** @type {any} */
  #player;
  #underrunGuard;
  #gapGuard;
  #dates;
  #video;
  #overflowMonitor;
  #captionTracks;

  /**
   * @param {HTMLVideoElement} video
   * @param {EngineOptions} options
   * @param {() => string} getOverflowUrl A result that is not empty replaces the playlists of fogrelay play.
   * @param {OverflowMonitor} overflowMonitor
   */
  constructor(video, options, getOverflowUrl, overflowMonitor) {
    const overflowUrl = getOverflowUrl();
    const monitor = (this.#overflowMonitor = overflowUrl ? overflowMonitor : undefined);
    this.#video = video;
    this.#underrunGuard = new UnderrunGuard(video);
    // hls.js detects such gaps itself if the audio has a SourceBuffer of its own.
    if (!overflowUrl && options.audioIndex === 0) this.#gapGuard = new VideoGapGuard(video);
    const dates = (this.#dates = overflowUrl ? undefined : new ContinuousDates());
    const credentials = new CdnCredentials(getOverflowUrl);
    const player = (this.#player = createHlsPlayer(Hls, {
      xhrSetup: overflowUrl ? credentials.prepareRequest : undefined,
      fLoader: overflowUrl
        ? createOverflowSegmentLoader(Hls.DefaultConfig.loader, () => this.#player)
        : createSegmentLoader(),
      pLoader: createPlaylistLoader(
        Hls.DefaultConfig.loader,
        () => this.#player,
        dates && ((playlist) => dates.rewritePlaylist(removeDiscontinuities(playlist))),
        monitor,
      ),
      enableWorker: false, // MP4 fragments need no conversion, and its start delays the first one.
      lowLatencyMode: true,
      maxLiveSyncPlaybackRate: 1.2,
      liveSyncOnStallIncrease: 0,
      backBufferLength: 30,
      enableCEA708Captions: false, // See caption_display.js.
    }));
    /** @type {(event: string, error: HlsError) => void} */
    const handleError = (_event, error) => {
      const { fatal, type, details } = error;
      if (credentials.retryAfterRefusal(player, error) || !fatal) return;
      const { BUFFER_ADD_CODEC_ERROR, MANIFEST_INCOMPATIBLE_CODECS_ERROR } = Hls.ErrorDetails;
      if ([BUFFER_ADD_CODEC_ERROR, MANIFEST_INCOMPATIBLE_CODECS_ERROR].includes(details)) {
        options.handleFailure({ kind: "unsupported", detail: "it has no decoder for the codec" });
      } else {
        const kind = type === Hls.ErrorTypes.MEDIA_ERROR ? "undecodable" : "interrupted";
        options.handleFailure({ kind, detail: details });
      }
    };
    player.on(Hls.Events.ERROR, handleError);
    /** @type {(event: string, data: {details: Parameters<OverflowMonitor["acceptPlaylist"]>[0]}) => void} */
    const handlePlaylist = (_event, { details }) => {
      if (!monitor || monitor.acceptPlaylist(details)) return;
      options.handleFailure({ kind: "interrupted", detail: "the playlist has no new video" });
    };
    player.on(Hls.Events.LEVEL_LOADED, handlePlaylist);
    monitor?.startTimer();
    if (overflowUrl) {
      player.on(Hls.Events.MANIFEST_PARSED, () => limitBitrate(player, options.maxBitrateKbps));
      this.#captionTracks = new CaptionTracks(video, Cta608Parser);
      new OverflowCaptions(video, this.#captionTracks).addListeners(player, Hls.Events);
    }
    // After a failed append hls.js reloads the element, which would cancel a queued error event.
    const recoverMediaError = player.recoverMediaError.bind(player);
    player.recoverMediaError = () => {
      if (!video.error) recoverMediaError();
    };
    player.on(Hls.Events.AUDIO_TRACKS_UPDATED, () => {
      if (options.audioIndex < player.audioTracks.length) player.audioTrack = options.audioIndex;
    });
    const ownUrl = options.audioIndex === 0 ? MAIN_PLAYLIST_URL : MULTIVARIANT_PLAYLIST_URL;
    player.loadSource(overflowUrl || ownUrl);
    player.attachMedia(video);
  }

  /** Returns undefined until a multivariant playlist has listed audio tracks. */
  getAudioTracks() {
    return describeHlsAudio(this.#player.audioTracks);
  }

  /** @param {boolean} hasOpenGop Of the media of fogrelay play. */
  followLivePosition(hasOpenGop) {
    hasOpenGop ||= hasStartVersions(this.#player.latestLevelDetails);
    this.#markBufferedParts();
    const wasLowered = this.#underrunGuard.isLowered;
    this.#underrunGuard.checkPlayback(!hasOpenGop);
    this.#gapGuard?.checkPlayback(!hasOpenGop);
    const holdBack = this.#player.latestLevelDetails?.partHoldBack;
    if (holdBack && this.#underrunGuard.isLowered !== wasLowered) {
      this.#player.targetLatency = holdBack + (wasLowered ? 0 : LOWERED_EXTRA_DELAY_SECONDS);
    }
    if (hasOpenGop) return;
    const { liveSyncPosition: position, media } = this.#player;
    if (media?.played.length && position - media.currentTime > SEEK_THRESHOLD_SECONDS) {
      media.currentTime = position;
    }
  }

  // If the playlist is refreshed while a part loads, hls.js 1.7.5 can forget that it has the part,
  // and then never requests the next segment: see journal/rendition-splicing.md.
  #markBufferedParts() {
    const { latestLevelDetails, media } = this.#player;
    if (!media?.buffered.length) return;
    const rangeIndex = media.buffered.length - 1;
    const [start, end] = [media.buffered.start(rangeIndex), media.buffered.end(rangeIndex)];
    for (const part of latestLevelDetails?.partList ?? []) {
      if (!part.loaded && part.end > start && part.end < end + TIME_ROUNDING_SECONDS) {
        Object.defineProperty(part, "loaded", { value: true });
      }
    }
  }

  getOriginTime() {
    const dateMs = this.#player.playingDate?.getTime();
    return dateMs && this.#dates ? this.#dates.getOriginTime(dateMs) : dateMs;
  }

  stopLoading() {
    this.#player.stopLoad();
  }

  destroy() {
    this.#overflowMonitor?.endPlayback(this.#video);
    this.#captionTracks?.clearCaptions();
    this.#player.destroy();
  }
}

/**
 * For a browser without Media Source Extensions, such as Safari before iOS 17.1.
 * @param {HTMLVideoElement} video
 * @param {string} overflowUrl Unless it is empty, it replaces the playlists of fogrelay play.
 * @returns {Engine}
 */
export function startNativeHls(video, overflowUrl) {
  video.src = overflowUrl || MULTIVARIANT_PLAYLIST_URL;
  return {
    followLivePosition() {},
    getOriginTime: () => undefined,
    stopLoading() {},
    destroy: () => video.removeAttribute("src"),
  };
}
