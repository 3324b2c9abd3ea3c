// Plays the operator's overflow URL, a Low-Latency HLS playlist, while the viewer waits.
import { describeHlsAudio } from "../../player/audio_tracks.js";
import { CdnCredentials } from "../../player/cdn_source.js";
import { createHlsPlayer, limitBitrate } from "../../player/hls_player.js";
import { OverflowCaptions } from "../../player/overflow_captions.js";
import { createOverflowSegmentLoader } from "../../player/overflow_segment_loader.js";
import { createPlaylistLoader } from "../../player/playlist_loader.js";
import { importHls } from "./hls_loading.js";
import { describeCdnFailure, STOPPED_SOURCE } from "./player_state.js";

/** @import {OverflowMonitor} from "../../player/overflow_monitor.js" */
/** @import {CdnProblem} from "./player_state.js" */
/** @import {CaptionTracks} from "../../player/caption_tracks.js" */

/**
 * @typedef {object} Selection The viewer's choices.
 * @property {number} audioIndex
 * @property {number} maxBitrateKbps 0 means no limit.
 * @property {number[]} bitratesKbps The declared mean rates of the stream's renditions.
 */

/**
 * @typedef {object} OverflowOptions
 * @property {() => string} getUrl
 * @property {() => void} handleFailure
 * @property {(problem: CdnProblem) => void} reportProblem The playback may still recover.
 * @property {CaptionTracks} captions
 * @property {OverflowMonitor} monitor
 */

const MAX_LAG_SECONDS = 4; // hls.js removes a smaller excess delay by playing faster.

/**
 * If only its audio variants list their codecs, hls.js 1.7.5 takes a multivariant playlist for
 * audio-only, and creates too few source buffers.
 * @param {string} playlist
 */
function removeAudioVariants(playlist) {
  if (!/^#EXT-X-STREAM-INF:(?!.*CODECS=)/m.test(playlist)) return playlist;
  return playlist.replace(/^#EXT-X-STREAM-INF:.*CODECS="(mp4a[^,"]*|[ae]c-3)".*\s+\S+/gm, "");
}

export class OverflowPlayback {
  /** @type {import("../../player/audio_tracks.js").AudioTracks | undefined} Set once a playlist has loaded. */
  audioTracks;
  #video;
  #options;
  #listeners = new AbortController();
  /** @type {any} */
  #player;
  /** @type {Selection | undefined} */
  #selection;

  /**
   * @param {HTMLVideoElement} video
   * @param {OverflowOptions} options
   */
  constructor(video, options) {
    this.#video = video;
    this.#options = options;
    this.#loadPlaylist().catch(() => this.#reportFailure());
  }

  /** @param {Selection} selection */
  setSelection(selection) {
    if (JSON.stringify(selection) === JSON.stringify(this.#selection)) return;
    this.#selection = selection;
    this.#limitBitrate();
    this.#selectAudioTrack();
  }

  /** Call it several times a second. */
  followLivePosition() {
    const { paused, played, seeking } = this.#video;
    if (!paused && !seeking && played.length > 0) this.#limitLag(MAX_LAG_SECONDS);
  }

  /** From the picture to the present, which can be a segment or a part after the end of the playlist. */
  getLatencySeconds() {
    const details = this.#player?.latestLevelDetails;
    if (!details?.live && !details?.partTarget) return 0;
    return details.edge - this.#video.currentTime + (details.partTarget || details.targetduration);
  }

  destroy() {
    this.#options.monitor.endPlayback(this.#video);
    this.#listeners.abort();
    this.#player?.destroy();
  }

  async #loadPlaylist() {
    const Hls = await importHls();
    const { signal } = this.#listeners;
    if (signal.aborted) return;
    const { getUrl, monitor } = this.#options;
    const credentials = new CdnCredentials(getUrl);
    /** @type {any} */
    const player = createHlsPlayer(Hls, {
      fLoader: createOverflowSegmentLoader(Hls.DefaultConfig.loader, () => player),
      pLoader: createPlaylistLoader(Hls.DefaultConfig.loader, () => player, removeAudioVariants, monitor),
      xhrSetup: credentials.prepareRequest,
      maxLiveSyncPlaybackRate: 1.2,
      backBufferLength: 30,
      enableCEA708Captions: false, // They would get text tracks that the viewer has not chosen.
    });
    this.#player = player;
    /** @type {(event: string, listener: (data: any) => void) => void} */
    const addListener = (event, listener) =>
      player.on(event, (/** @type {string} */ _event, /** @type {unknown} */ data) => listener(data));
    addListener(Hls.Events.ERROR, (error) => {
      if (credentials.retryAfterRefusal(player, error)) return;
      const hasRequestFailed = /Load(Error|TimeOut)$/.test(error.details);
      if (hasRequestFailed) this.#options.reportProblem(describeCdnFailure(error.response?.code));
      if (error.fatal) this.#reportFailure();
    });
    addListener(Hls.Events.MANIFEST_PARSED, () => this.#limitBitrate());
    addListener(Hls.Events.AUDIO_TRACKS_UPDATED, () => this.#selectAudioTrack());
    addListener(Hls.Events.LEVEL_LOADED, ({ details }) => this.#handlePlaylist(details));
    new OverflowCaptions(this.#video, this.#options.captions).addListeners(player, Hls.Events);
    this.#video.addEventListener("play", () => this.#limitLag(0), { signal });
    player.loadSource(this.#options.getUrl());
    player.attachMedia(this.#video);
  }

  #reportFailure() {
    // The handler destroys hls.js, whose callback must return first.
    queueMicrotask(() => this.#listeners.signal.aborted || this.#options.handleFailure());
  }

  /** @param {Parameters<OverflowMonitor["acceptPlaylist"]>[0] & {targetduration: number}} details */
  #handlePlaylist(details) {
    const { monitor, reportProblem } = this.#options;
    const isAccepted = monitor.acceptPlaylist(details);
    if (!isAccepted || monitor.hasPlaylistStopped(details.targetduration)) reportProblem(STOPPED_SOURCE);
    if (!isAccepted) return this.#reportFailure();
    // Without a listed track, the only one is in the video's segments.
    this.audioTracks = describeHlsAudio(this.#player.audioTracks) ?? { languages: [""], descriptionIndices: [] };
  }

  /** @param {number} maxLagSeconds */
  #limitLag(maxLagSeconds) {
    const { latestLevelDetails: details, liveSyncPosition: position } = this.#player ?? {};
    const isBroadcast = details?.live || details?.partTarget > 0;
    if (isBroadcast && position - this.#video.currentTime > maxLagSeconds) this.#video.currentTime = position;
  }

  #limitBitrate() {
    if (!this.#selection || !this.#player) return;
    limitBitrate(this.#player, this.#selection.maxBitrateKbps, this.#selection.bitratesKbps);
  }

  #selectAudioTrack() {
    const trackCount = this.#player?.audioTracks.length;
    if (!this.#selection || !trackCount) return;
    const { audioIndex } = this.#selection;
    this.#player.audioTrack = audioIndex < trackCount ? audioIndex : 0;
  }
}
