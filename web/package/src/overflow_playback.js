// Plays the operator's overflow URL, a Low-Latency HLS playlist, while the viewer waits.
import { CdnCredentials } from "../../player/cdn_source.js";
import { createPlaylistLoader } from "../../player/playlist_loader.js";

export class OverflowPlayback {
  #listeners = new AbortController();
  /** @type {{destroy(): void} | undefined} */
  #player;

  /**
   * @param {HTMLVideoElement} video
   * @param {() => string} getUrl
   * @param {() => void} handleFailure
   */
  constructor(video, getUrl, handleFailure) {
    const { signal } = this.#listeners;
    this.#loadPlaylist(video, getUrl, handleFailure).catch(() => signal.aborted || handleFailure());
  }

  destroy() {
    this.#listeners.abort();
    this.#player?.destroy();
  }

  /**
   * @param {HTMLVideoElement} video
   * @param {() => string} getUrl
   * @param {() => void} handleFailure
   */
  async #loadPlaylist(video, getUrl, handleFailure) {
    const { default: Hls } = await import("hls.js");
    const { signal } = this.#listeners;
    if (signal.aborted) return;
    const credentials = new CdnCredentials(getUrl);
    /** @type {any} */
    const player = new Hls({
      pLoader: createPlaylistLoader(Hls.DefaultConfig.loader, () => player),
      xhrSetup: credentials.prepareRequest,
      maxLiveSyncPlaybackRate: 1.2,
      backBufferLength: 30,
    });
    this.#player = player;
    /** @type {(event: string, error: {fatal: boolean, response?: {code: number}}) => void} */
    const handleError = (_event, error) => {
      if (!credentials.retryAfterRefusal(player, error) && error.fatal) queueMicrotask(handleFailure);
    };
    player.on(Hls.Events.ERROR, handleError);
    const returnToLive = () => {
      if (player.liveSyncPosition > video.currentTime) video.currentTime = player.liveSyncPosition;
    };
    video.addEventListener("play", returnToLive, { signal });
    player.loadSource(getUrl());
    player.attachMedia(video);
  }
}
