// Plays the public CDN playlist of the cluster description while the WebAssembly module does not run.
import { listPlaylistUrls } from "./cdn_playlists.js";
import { createStandbyState } from "./player_state.js";

/** @import {PlayerState} from "../index.js" */
/** @import {MediaElement} from "./media_element.js" */
/** @import {Selection} from "./overflow_playback.js" */

/**
 * @typedef {object} StandbyHost
 * @property {() => Promise<string>} fetchDescription
 * @property {() => Selection} getSelection
 * @property {(state: PlayerState) => void} setState The state "failed" is final.
 */

const UPDATE_INTERVAL_MS = 250;

export class CdnStandby {
  #media;
  #streamName;
  #host;
  /** @type {PlayerState | undefined} Why the module does not run. */
  #cause;
  #timer = 0;

  /**
   * @param {MediaElement} media
   * @param {string} streamName
   * @param {StandbyHost} host
   */
  constructor(media, streamName, host) {
    this.#media = media;
    this.#streamName = streamName;
    this.#host = host;
  }

  /** @param {PlayerState} cause It becomes the player's state unless the CDN plays. */
  async startPlayback(cause) {
    this.#cause = cause;
    if (this.#timer) return;
    if (cause.name !== "failed") this.#host.setState(cause);
    const urls = await this.#host
      .fetchDescription()
      .then((description) => listPlaylistUrls(description, this.#streamName))
      .catch(() => []);
    if (this.#timer || this.#cause !== cause) return;
    if (urls.length === 0) return this.#host.setState(cause);
    this.#timer = window.setInterval(() => this.#updatePlayback(urls), UPDATE_INTERVAL_MS);
  }

  /** @param {string} streamName */
  selectStream(streamName) {
    const cause = this.#cause;
    this.#streamName = streamName;
    this.stopUpdates();
    if (cause) void this.startPlayback(cause);
  }

  /** The CDN's video continues until the module's first segment. */
  stopUpdates() {
    clearInterval(this.#timer);
    this.#timer = 0;
    this.#cause = undefined;
  }

  /** @param {string[]} urls */
  #updatePlayback(urls) {
    if (!this.#cause) return;
    const { name, message, detail } = this.#cause;
    this.#media.setOverflowUrls(urls);
    this.#media.checkProgress(this.#host.getSelection());
    if (this.#media.isPaused) this.#host.setState({ name: "paused", message: "", detail });
    else if (this.#media.isAdvancing) this.#host.setState(createStandbyState(detail));
    else this.#host.setState({ name: name === "failed" ? "interrupted" : name, message, detail });
  }
}
