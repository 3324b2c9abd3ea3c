// Tells from Shaka Player's requests why a CMAF stream has stopped.
import shaka from "shaka-player";
import { describeCdnFailure, LOADING_FROM_CDN, STOPPED_SOURCE } from "../package/src/player_state.js";

const { MANIFEST, SEGMENT } = shaka.net.NetworkingEngine.RequestType;

export class SourceMonitor {
  /** Of the last request that has failed. */
  failureTime = -Infinity;
  #engine;
  /** @type {number | undefined} Of the last request, if that has failed. 0 means no answer. */
  #failureStatus;
  /** @type {Map<string, string>} The last response, by the URL without its query. */
  #manifests = new Map();
  #manifestChangeTime = -Infinity;
  #segmentTime = -Infinity;
  #isManifestUnchanged = false;

  /** @param {any} engine */
  constructor(engine) {
    this.#engine = engine;
    engine.addEventListener("downloadfailed", (/** @type {any} */ { requestType, httpResponseCode, aborted }) => {
      if (aborted || ![MANIFEST, SEGMENT].includes(requestType)) return;
      this.#failureStatus = httpResponseCode;
      this.failureTime = performance.now();
    });
    engine.getNetworkingEngine().registerResponseFilter((/** @type {number} */ type, /** @type {any} */ response) => {
      if (type === MANIFEST) this.#addManifest(response);
      if (type !== SEGMENT) return;
      this.#failureStatus = undefined;
      this.#segmentTime = performance.now();
    });
  }

  /** Call it when the stream changes. */
  clearRecord() {
    this.#manifests.clear();
    this.#failureStatus = undefined;
    this.#isManifestUnchanged = false;
  }

  /** Why the picture stands still, if the stream comes from the CDN. */
  getProblem() {
    if (this.#failureStatus !== undefined) return describeCdnFailure(this.#failureStatus);
    const timeoutMs = 1500 * (this.#engine.getStats().maxSegmentDuration || 0);
    const isIdle = performance.now() - Math.max(this.#manifestChangeTime, this.#segmentTime) > timeoutMs;
    return isIdle && this.#isManifestUnchanged ? STOPPED_SOURCE : LOADING_FROM_CDN;
  }

  /**
   * True if the player keeps reloading playlists that have listed nothing new since `time`. A new playback would
   * only repeat their end.
   * @param {number} time
   */
  hasPlaylistStoppedAt(time) {
    return this.#engine.getManifestType() === "HLS" && this.#isManifestUnchanged && this.#manifestChangeTime <= time;
  }

  /** @param {{uri: string, data: ArrayBuffer}} response */
  #addManifest({ uri, data }) {
    const [name, text] = [uri.replace(/\?.*/, ""), new TextDecoder().decode(data)];
    // A 404 for a segment remains the cause.
    if (this.#failureStatus !== 404) this.#failureStatus = undefined;
    this.#isManifestUnchanged = this.#manifests.get(name) === text;
    if (!this.#isManifestUnchanged) this.#manifestChangeTime = performance.now();
    this.#manifests.set(name, text);
  }
}
