// The package's entry point. ../index.d.ts documents it.
import { AddressRefresh } from "./address_refresh.js";
import { MediaSourceClass } from "./media_buffer.js";
import { MediaElement } from "./media_element.js";
import { PeerConnections } from "./peer_connections.js";
import { createState, deriveState } from "./player_state.js";
import { describeError, fetchResource, retryOperation } from "./resource_loading.js";
import { TokenRenewal } from "./token_renewal.js";

/** @import * as api from "../index.js" */
/** @import {ModuleEvent, ModuleMessage, PageMessage, Status} from "./messages.js" */

const CLOSE_DELAY_MS = 500; // The messages that end the session must leave first.
const UNLOAD_DELAY_MS = 30;
const MAX_BITRATE_KBPS = 1e9;

/**
 * @param {boolean} isValid
 * @param {string} message
 */
function checkArgument(isValid, message) {
  if (!isValid) throw new TypeError(message);
}

/** @param {number} value */
function checkMaxBitrate(value) {
  const isValid = Number.isFinite(value) && value >= 0 && value <= MAX_BITRATE_KBPS;
  checkArgument(isValid, `maxBitrateKbps must be a number from 0 to ${MAX_BITRATE_KBPS}, not ${value}`);
  return value;
}

/** @implements {Omit<api.FogrelayPlayer, keyof EventTarget>} */
export class FogrelayPlayer extends EventTarget {
  #state = createState("connecting", "Connecting.");
  #lifetime = new AbortController();
  #media;
  #tokens;
  #addresses;
  #maxBitrateKbps;
  #audioIndex = 0;
  #hasStarted = false;
  /** @type {Worker | undefined} */
  #worker;
  /** @type {PeerConnections | undefined} */
  #peers;
  /** @type {Status | undefined} */
  #status;
  /** @type {number | null} */
  #bitrateKbps = null;

  /** @param {api.PlayerOptions} options */
  constructor({ video, clusterUrl, getToken, stream = "", maxBitrateKbps = 0, edgeOnly = false }) {
    super();
    checkArgument(video?.localName === "video", "video must be a <video> element");
    const isUrl = clusterUrl instanceof URL || (typeof clusterUrl === "string" && clusterUrl !== "");
    checkArgument(isUrl, `clusterUrl must be a URL, not ${clusterUrl}`);
    checkArgument(typeof getToken === "function", "getToken must be a function");
    checkArgument(typeof stream === "string", `stream must be a string, not ${stream}`);
    checkArgument(typeof edgeOnly === "boolean", `edgeOnly must be a boolean, not ${edgeOnly}`);
    this.#maxBitrateKbps = checkMaxBitrate(maxBitrateKbps);
    this.#tokens = new TokenRenewal(getToken);
    this.#addresses = new AddressRefresh(clusterUrl);
    this.#media = new MediaElement(video, () => this.#postMessage({ type: "restartMedia" }));
    addEventListener("pagehide", (event) => this.#handlePageHide(event), this.#lifetime);
    this.#startPlayer(stream, edgeOnly).catch((error) => this.#reportError(error));
  }

  getState() {
    return { ...this.#state };
  }

  getStatistics() {
    const status = this.#status;
    const getMetric = (/** @type {string} */ name) => status?.metrics[`player_${name}`] ?? 0;
    const originTime = this.#state.name === "playing" ? this.#media.getOriginTime() : undefined;
    return {
      playedCount: getMetric("played_chunks_total"),
      skippedCount: getMetric("skipped_chunks_total"),
      fogBytes: getMetric("fog_bytes_total"),
      edgeBytes: getMetric("edge_bytes_total"),
      corruptCount: getMetric("corrupt_chunks_total"),
      fogStripeCount: getMetric("fog_stripes"),
      connectionCount: status?.connectionCount ?? 0,
      connectionAttemptCount: status?.connectionAttemptCount ?? 0,
      delayMs: status && originTime ? Date.now() - status.clockOffsetMs - originTime : null,
      bitrateKbps: this.#bitrateKbps,
      memoryBytes: status?.memoryBytes ?? 0,
    };
  }

  /** @param {number} maxBitrateKbps */
  setMaxBitrate(maxBitrateKbps) {
    this.#maxBitrateKbps = checkMaxBitrate(maxBitrateKbps);
    this.#postMessage({ type: "setMaxBitrate", maxBitrateKbps });
  }

  /** @param {number} index */
  selectAudioTrack(index) {
    checkArgument(index === index >>> 0, `index must be an integer from 0, not ${index}`);
    this.#audioIndex = index;
    this.#postMessage({ type: "selectAudio", index });
  }

  destroy() {
    this.#stopPlayer(createState("destroyed"));
  }

  /**
   * @param {string} stream
   * @param {boolean} isEdgeOnly
   */
  async #startPlayer(stream, isEdgeOnly) {
    if (!MediaSourceClass) throw new Error("this browser has no Media Source Extensions");
    const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    worker.onerror = (event) => this.#reportError(event.message ?? "worker.js did not load");
    worker.onmessage = ({ data }) => data.forEach(this.#handleMessage, this);
    this.#worker = worker;
    /** @type {<T>(operation: () => Promise<T>, name: api.StateName, text: string) => Promise<T>} */
    const loadResource = (operation, name, text) =>
      retryOperation(
        operation,
        (cause) => this.#setState(createState(name, `${text} (${cause}). Trying again.`)),
        this.#lifetime.signal,
      );
    const fetchModule = async () =>
      (await fetchResource(new URL("./player.wasm", import.meta.url), "default")).arrayBuffer();
    const fetchCluster = () => this.#addresses.fetchDescription();
    const resources = Promise.all([
      loadResource(fetchModule, "connecting", "Cannot load the player").then(WebAssembly.compile),
      loadResource(fetchCluster, "connecting", "Cannot load the cluster description"),
      loadResource(() => this.#tokens.requestToken(), "denied", "Cannot get a viewer token"),
    ]);
    this.#peers = new PeerConnections(worker);
    const [module, cluster, token] = await resources;
    if (this.#lifetime.signal.aborted) return;
    worker.postMessage(module);
    this.#hasStarted = true;
    const maxBitrateKbps = this.#maxBitrateKbps;
    this.#postMessage({ type: "start", cluster, token, stream, maxBitrateKbps, isEdgeOnly });
    this.selectAudioTrack(this.#audioIndex);
  }

  /** @param {ModuleMessage} message */
  #handleMessage(message) {
    if (this.#lifetime.signal.aborted) return;
    switch (message.type) {
      case "openPeer":
        return this.#peers?.openConnection(message);
      case "probeNat":
        return this.#peers?.probeNat(message);
      case "close":
        return this.#peers?.closeConnection(message.id);
      case "segment":
        return this.#media.appendSegment(message);
      case "event":
        return this.#handleEvent(message);
      case "status":
        return this.#handleStatus(message);
      case "warning":
        return console.warn(`fogrelay: ${message.message}`);
      case "error":
        return this.#reportError(message.message);
    }
  }

  /** @param {ModuleEvent} event */
  #handleEvent({ name, detail }) {
    if (name === "rendition") this.#bitrateKbps = detail.bitrateKbps;
    this.dispatchEvent(new CustomEvent(name, { detail }));
  }

  /** @param {Status} status */
  #handleStatus(status) {
    const languages = status.audioLanguages;
    const previousLanguages = this.#status?.audioLanguages ?? [];
    this.#status = status;
    // After admission the overflow continues until the player's own first segment.
    if (["denied", "ended"].includes(status.interruptionCause)) {
      this.#media.setOverflowUrl("");
    } else if (status.interruption && status.overflowUrl !== null) {
      this.#media.setOverflowUrl(status.overflowUrl);
    }
    this.#media.checkProgress();
    this.#tokens.renewToken(status.metrics.player_access_denied === 1).then((token) => {
      if (token) this.#postMessage({ type: "setToken", token });
    });
    this.#addresses.refreshDescription(status).then((cluster) => {
      if (cluster) this.#postMessage({ type: "updateAddresses", cluster });
    });
    if (JSON.stringify(languages) !== JSON.stringify(previousLanguages)) {
      this.dispatchEvent(new CustomEvent("audiotracks", { detail: { languages } }));
    }
    this.#setState(deriveState(status, this.#media));
  }

  /** @param {PageTransitionEvent} event */
  #handlePageHide(event) {
    if (event.persisted) return;
    this.destroy();
    // The worker ends with this task. If it has not left by then, the viewer's bandwidth stays
    // reserved for the grace period.
    for (const endTime = performance.now() + UNLOAD_DELAY_MS; performance.now() < endTime; );
  }

  /** @param {PageMessage} message */
  #postMessage(message) {
    if (this.#hasStarted) this.#worker?.postMessage(message);
  }

  /** @param {api.PlayerState} state */
  #setState(state) {
    const { name, message } = this.#state;
    const isFinal = name === "failed" || name === "destroyed";
    if (isFinal || (state.name === name && state.message === message)) return;
    this.#state = state;
    this.dispatchEvent(new CustomEvent("statechange", { detail: this.getState() }));
  }

  /** @param {unknown} error */
  #reportError(error) {
    this.#stopPlayer(createState("failed", `The player has stopped: ${describeError(error)}.`));
  }

  /** @param {api.PlayerState} state */
  #stopPlayer(state) {
    if (this.#lifetime.signal.aborted) return;
    this.#lifetime.abort();
    this.#postMessage({ type: "stop" });
    this.#media.destroy();
    setTimeout(() => {
      this.#peers?.closeConnections();
      this.#worker?.terminate();
    }, CLOSE_DELAY_MS);
    this.#setState(state);
  }
}
