// The package's entry point. ../index.d.ts documents it.
import "./polyfills.js";
import { Cta608Parser } from "@svta/cml-608";
import { AddressRefresh } from "./address_refresh.js";
import { CaptionTracks } from "../../player/caption_tracks.js";
import { combineLimits } from "../../player/cdn_source.js";
import { CdnStandby } from "./cdn_standby.js";
import { describeAudioSupport, MediaSourceClass } from "./media_buffer.js";
import { MediaElement } from "./media_element.js";
import { PeerConnections } from "./peer_connections.js";
import { PlaybackCounters } from "./playback_counters.js";
import * as states from "./player_state.js";
import { RenditionCeiling } from "./rendition_ceiling.js";
import { describeError, retryOperation } from "./resource_loading.js";
import { TokenRenewal } from "./token_renewal.js";
import { fetchModule, startWorker } from "./worker_loading.js";

/** @import * as api from "../index.js" */
/** @import {ModuleEvent, ModuleMessage, PageMessage, Status} from "./messages.js" */
/** @typedef {(detail: string) => api.PlayerState} StateFactory */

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
  #state = states.CONNECTING_STATE;
  #lifetime = new AbortController();
  #moduleLifetime = new AbortController(); // After a failure, playback can continue from the CDN.
  #retryTrigger = new EventTarget();
  #media;
  #tokens;
  #addresses;
  #captions;
  #standby;
  #counters;
  #streamName;
  #ceiling = new RenditionCeiling();
  /** @type {api.Stream[]} */
  #streams = [];
  #audioIndex = 0;
  /** @type {string[]} */
  #languages = [];
  #hasStarted = false;
  #isInPageCache = false;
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
    this.#ceiling.maxBitrateKbps = checkMaxBitrate(maxBitrateKbps);
    this.#streamName = stream;
    this.#tokens = new TokenRenewal(getToken);
    this.#addresses = new AddressRefresh(clusterUrl);
    this.#captions = new CaptionTracks(video, Cta608Parser);
    this.#media = new MediaElement(video, this.#captions, () => this.#postMessage({ type: "restartMedia" }));
    this.#standby = new CdnStandby(this.#media, stream, {
      fetchDescription: () => this.#addresses.fetchDescription(),
      getSelection: () => this.#getSelection(0),
      setState: (state) => (state.name === "failed" ? this.#stopPlayer(state) : this.#setState(state)),
    });
    this.#counters = new PlaybackCounters(video, this.#lifetime.signal);
    addEventListener("pagehide", (event) => this.#handlePageHide(event), this.#lifetime);
    addEventListener("pageshow", () => this.#handlePageShow(edgeOnly), this.#lifetime);
    addEventListener("securitypolicyviolation", (event) => this.#handleViolation(event), this.#lifetime);
    this.#startPlayer(edgeOnly).catch((error) => this.#reportError(error));
  }

  getState() {
    return { ...this.#state };
  }

  getStatistics() {
    const status = this.#status;
    const originTime = this.#state.name === "playing" ? this.#media.getOriginTime() : undefined;
    return {
      ...this.#counters.getValues(),
      fogStripeCount: status?.metrics.player_fog_stripes ?? 0,
      connectionCount: status?.connectionCount ?? 0,
      connectionAttemptCount: status?.connectionAttemptCount ?? 0,
      delayMs: status && originTime ? Date.now() - status.clockOffsetMs - originTime : null,
      bitrateKbps: this.#bitrateKbps,
      memoryBytes: status?.memoryBytes ?? 0,
    };
  }

  getStreams() {
    return this.#streams.map(({ name, renditions }) => ({ name, renditions: renditions.map((item) => ({ ...item })) }));
  }

  getRenditions() {
    return this.#ceiling.selectDecodable(this.#getAllRenditions());
  }

  /** @param {number} maxBitrateKbps */
  setMaxBitrate(maxBitrateKbps) {
    this.#ceiling.maxBitrateKbps = checkMaxBitrate(maxBitrateKbps);
    this.#postCeiling();
  }

  /** @param {number} index */
  selectAudioTrack(index) {
    checkArgument(index === index >>> 0, `index must be an integer from 0, not ${index}`);
    this.#audioIndex = index;
    this.#postMessage({ type: "selectAudio", index });
  }

  isLive() {
    return this.#media.isLive;
  }

  seekToLive() {
    this.#media.seekToLive();
  }

  refreshToken() {
    this.#tokens.expireToken();
    this.#retryTrigger.dispatchEvent(new Event("retry"));
  }

  destroy() {
    this.#stopPlayer(states.createState("destroyed"));
  }

  #getAllRenditions() {
    const stream = this.getStreams().find(({ name }) => !this.#streamName || name === this.#streamName);
    return stream?.renditions ?? [];
  }

  /** @param {boolean} isEdgeOnly */
  async #startPlayer(isEdgeOnly) {
    const missingFeature = Object.entries({
      "Media Source Extensions": MediaSourceClass,
      WebAssembly: globalThis.WebAssembly,
      "Web Workers": globalThis.Worker,
    }).find(([, feature]) => !feature)?.[0];
    if (missingFeature) return this.#stopModule(states.createUnsupportedEngineState(`It has no ${missingFeature}`));
    const { signal } = this.#moduleLifetime;
    /** @type {<T>(load: () => Promise<T>, text: string, createState?: StateFactory) => Promise<T>} */
    const loadResource = (load, text, createState = states.createLoadingState) =>
      retryOperation(load, (cause) => this.#reportLoadFailure(createState(`${text} (${cause})`)), signal, this.#retryTrigger);
    const [worker, moduleBytes, cluster, token] = await Promise.all([
      loadResource(startWorker, "Cannot load the player").then((worker) => this.#attachWorker(worker)),
      loadResource(fetchModule, "Cannot load the player"),
      loadResource(() => this.#addresses.fetchDescription(), "Cannot load the cluster description"),
      loadResource(
        () => this.#tokens.requestToken(),
        "Cannot get a viewer token",
        states.createSignInState,
      ),
    ]);
    if (signal.aborted) return;
    this.#standby.stopUpdates();
    worker.postMessage(moduleBytes, [moduleBytes]);
    this.#hasStarted = true;
    this.#postMessage({
      type: "start",
      cluster,
      token,
      stream: this.#streamName,
      ...this.#ceiling.getLimits(),
      isEdgeOnly,
      ...describeAudioSupport(),
    });
    this.selectAudioTrack(this.#audioIndex);
  }

  /** @param {Worker} worker */
  #attachWorker(worker) {
    if (this.#moduleLifetime.signal.aborted) worker.terminate();
    worker.onerror = (event) => this.#reportError(event.message);
    worker.onmessage = ({ data }) => data.forEach(this.#handleMessage, this);
    this.#peers = new PeerConnections(worker);
    return (this.#worker = worker);
  }

  /** @param {ModuleMessage} message */
  #handleMessage(message) {
    if (this.#moduleLifetime.signal.aborted || this.#isInPageCache) return;
    switch (message.type) {
      case "openPeer":
        return this.#peers?.openConnection(message);
      case "send":
        return this.#peers?.sendDatagram(message);
      case "probeNat":
        return this.#peers?.probeNat(message);
      case "close":
        return this.#peers?.closeConnection(message.id);
      case "segment":
        return this.#media.appendSegment(message);
      case "captionData":
        return this.#media.hasOverflowSource ? undefined : this.#captions.addFrame(message);
      case "cue":
        return this.#emitEvent("cue", { ...message.detail, bytes: message.bytes });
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
  #handleEvent(event) {
    this.#counters.handleEvent(event);
    if (event.name === "rendition") {
      this.#bitrateKbps = event.detail.bitrateKbps;
      this.#media.clearDecodingErrors();
    }
    this.#emitEvent(event.name, event.detail);
  }

  /** @param {Status} status */
  #handleStatus(status) {
    this.#status = status;
    this.#counters.handleStatus(status);
    // After admission the overflow continues until the player's own first segment.
    if (["denied", "ended"].includes(status.interruptionCause)) {
      this.#media.setOverflowUrls([]);
    } else if (status.interruption && status.overflowUrls !== null) {
      this.#media.setOverflowUrls(status.overflowUrls);
    }
    this.#media.checkProgress(this.#getSelection(status.cdnMaxBitrateKbps));
    this.#tokens.renewToken(status.metrics.player_access_denied === 1).then((token) => {
      if (token) this.#postMessage({ type: "setToken", token });
    });
    this.#addresses.refreshDescription(status).then((cluster) => {
      if (cluster) this.#postMessage({ type: "updateAddresses", cluster });
    });
    const languages = this.#media.overflowLanguages ?? status.audioLanguages;
    if (JSON.stringify(languages) !== JSON.stringify(this.#languages)) {
      this.#languages = [...languages];
      this.#emitEvent("audiotracks", { languages });
    }
    // Between two matches the module has no catalog.
    if (status.streams.length > 0 && JSON.stringify(status.streams) !== JSON.stringify(this.#streams)) {
      this.#streams = status.streams;
      this.#emitEvent("streams", { streams: this.getStreams() });
    }
    this.#setState(
      this.#avoidUndecodableRendition(states.deriveState(status, this.#media, this.#streamName, this.#state)),
    );
  }

  /** @param {number} cdnMaxBitrateKbps */
  #getSelection(cdnMaxBitrateKbps) {
    return {
      audioIndex: this.#audioIndex,
      maxBitrateKbps: combineLimits(this.#ceiling.maxBitrateKbps, cdnMaxBitrateKbps),
      bitratesKbps: this.#getAllRenditions().map(({ bitrateKbps }) => bitrateKbps),
    };
  }

  /**
   * Returns the state to report.
   * @param {api.PlayerState} state
   */
  #avoidUndecodableRendition(state) {
    const exclusionCount = this.#ceiling.getLimits().excludedTrackIds.length;
    // Decoding errors can pass, so only the format excludes a rendition.
    const lacksDecoder =
      state.name === "unsupported" && (this.#status?.unplayableVideo || this.#media.unsupportedCodecs);
    const triesLowerRendition =
      lacksDecoder && this.#ceiling.excludeRendition(this.#bitrateKbps ?? 0, this.#getAllRenditions());
    if (state.name === "ended") this.#ceiling.clearExclusions();
    if (this.#ceiling.getLimits().excludedTrackIds.length !== exclusionCount) this.#postCeiling();
    return triesLowerRendition ? { ...states.CONNECTING_STATE, detail: state.detail } : state;
  }

  /** @param {SecurityPolicyViolationEvent} event */
  #handleViolation(event) {
    const state = states.explainPolicyViolation(event);
    if (state) this.#stopPlayer(state);
  }

  /** @param {PageTransitionEvent} event */
  #handlePageHide(event) {
    if (!event.persisted) {
      this.destroy();
    } else if (this.#hasStarted) {
      this.#postMessage({ type: "stop" });
      this.#isInPageCache = true;
    }
    // The worker ends or freezes with this task. If it has not left by then, the viewer's bandwidth stays
    // reserved for the grace period.
    for (const endTime = performance.now() + UNLOAD_DELAY_MS; performance.now() < endTime;);
  }

  /**
   * Joins again after a return from the back/forward cache.
   * @param {boolean} isEdgeOnly
   */
  #handlePageShow(isEdgeOnly) {
    if (!this.#isInPageCache) return;
    this.#isInPageCache = this.#hasStarted = false;
    this.#closeWorker();
    this.#media.clearMedia();
    this.#setState(states.CONNECTING_STATE);
    this.#startPlayer(isEdgeOnly).catch((error) => this.#reportError(error));
  }

  #closeWorker() {
    this.#peers?.closeConnections();
    this.#worker?.terminate();
  }

  /**
   * @template {keyof api.PlayerEventDetails} Name
   * @param {Name} name
   * @param {api.PlayerEventDetails[Name]} detail
   */
  #emitEvent(name, detail) {
    this.dispatchEvent(new CustomEvent(name, { detail }));
  }

  #postCeiling() {
    this.#postMessage({ type: "setMaxBitrate", ...this.#ceiling.getLimits() });
  }

  /** @param {PageMessage} message */
  #postMessage(message) {
    if (this.#hasStarted) this.#worker?.postMessage(message);
  }

  /** @param {api.PlayerState} state */
  #setState(state) {
    const isFinal = this.#state.name === "failed" || this.#state.name === "destroyed";
    if (isFinal || JSON.stringify(state) === JSON.stringify(this.#state)) return;
    this.#state = state;
    this.#emitEvent("statechange", this.getState());
  }

  /** @param {api.PlayerState} state */
  #reportLoadFailure(state) {
    if (this.#moduleLifetime.signal.aborted) return;
    if (state.name === "denied") this.#setState(state);
    else this.#standby.startPlayback(state);
  }

  /** @param {unknown} error */
  #reportError(error) {
    this.#stopModule(states.createFailureState(describeError(error)));
  }

  /** @param {api.PlayerState} state It applies unless a CDN has the stream. */
  #stopModule(state) {
    if (this.#moduleLifetime.signal.aborted) return;
    this.#releaseModule();
    this.#standby.startPlayback(state);
  }

  #releaseModule() {
    this.#moduleLifetime.abort();
    this.#postMessage({ type: "stop" });
    this.#hasStarted = false;
    setTimeout(() => this.#closeWorker(), CLOSE_DELAY_MS);
  }

  /** @param {api.PlayerState} state */
  #stopPlayer(state) {
    if (this.#lifetime.signal.aborted) return;
    this.#lifetime.abort();
    this.#releaseModule();
    this.#standby.stopUpdates();
    this.#media.destroy();
    this.#setState(state);
  }
}
