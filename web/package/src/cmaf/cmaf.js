// The package's entry point for CMAF streams. ../../cmaf.d.ts documents it.
import "../polyfills.js";
import { combineLimits } from "../../../player/cdn_source.js";
import { ModuleSession } from "../module_session.js";
import { checkArgument, checkMaxBitrate, checkSessionOptions } from "../player_options.js";
import { describeError } from "../resource_loading.js";
import { CdnHosts } from "./cdn_hosts.js";
import { connectDash } from "./dash_loader.js";
import { connectHls } from "./hls_loader.js";
import { JoinGate } from "./join_gate.js";
import { ManifestCheck } from "./manifest_check.js";
import { ObjectExchange } from "./object_exchange.js";
import { findVersionProblem } from "./player_versions.js";
import { connectShaka } from "./shaka_loader.js";
import { VideoSelection } from "./video_selection.js";

/** @import * as api from "../../cmaf.js" */
/** @import {ModuleEvent, ModuleMessage, Source, Status} from "../messages.js" */
/** @import {Interruption} from "../player_state.js" */
/** @import {PlayerAdapter} from "./video_selection.js" */

const MIN_CDN_TIMEOUT_MS = 500;
const MAX_CDN_TIMEOUT_MS = 20000;
/** @type {Source} */
const UNKNOWN_SOURCE = { type: "source", manifestPath: "", absoluteUrlPrefix: "", videos: [], trackId: null };
/** @type {Record<string, api.GatewayState["name"]>} By the module's cause of an interruption. */
const STATE_NAMES = { denied: "denied", ended: "ended", waiting: "waiting" };

/**
 * @param {string} name
 * @param {string | URL} url
 */
function parseOrigin(name, url) {
  checkArgument(/^https?:\/\/[^/]/.test(String(url)), `${name} must be an absolute HTTP or HTTPS URL, not ${url}`);
  return new URL(url).origin;
}

/** @param {Pick<api.GatewayOptions, "cdnUrl" | "backupCdnUrl">} urls */
function parseOrigins({ cdnUrl, backupCdnUrl }) {
  const origins = cdnUrl === null ? [] : [parseOrigin("cdnUrl", cdnUrl)];
  if (backupCdnUrl !== undefined) origins.push(parseOrigin("backupCdnUrl", backupCdnUrl));
  return origins;
}

/**
 * Returns null unless `media` consumes its buffer.
 * @param {HTMLMediaElement | null | undefined} media
 */
function getBufferSeconds(media) {
  if (!media || media.paused || media.buffered.length === 0) return null;
  return Math.max(0, media.buffered.end(media.buffered.length - 1) - media.currentTime);
}

/** @implements {Omit<api.FogrelayGateway, keyof EventTarget>} */
export class FogrelayGateway extends EventTarget {
  /** @type {api.GatewayState} */
  #state = { name: "connecting", detail: "" };
  #session;
  #hosts = new CdnHosts([], () => null);
  #origin = "";
  #maxBitrateKbps;
  #outputOptions;
  #hasCdn = false;
  #source = UNKNOWN_SOURCE;
  #cdnMaxBitrateKbps = 0;
  /** @type {number[]} */
  #excludedTrackIds = [];
  /** @type {Status["streams"]} */
  #streams = [];
  #interruptionCause = "";
  #areServersUnreachable = false;
  #manifestCheck = new ManifestCheck();
  #joinGate = new JoinGate();
  /** @type {VideoSelection | undefined} */
  #selection;
  /** @type {PlayerAdapter | undefined} */
  #adapter;
  /** @type {Map<number, ObjectExchange>} Those that wait for the module. */
  #exchanges = new Map();
  #lastRequestId = 0;
  #counters = {
    ...{ storeBytes: 0, cdnBytes: 0, continuedCount: 0, abortedCount: 0 },
    ...{ playedCount: 0, skippedCount: 0, fogBytes: 0, edgeBytes: 0 },
  };

  /** @param {api.GatewayOptions} options */
  constructor({ cdnUrl, backupCdnUrl, cdnTimeoutMs = 1000, ...otherOptions }) {
    super();
    const options = checkSessionOptions(otherOptions);
    this.#setOrigins(parseOrigins({ cdnUrl, backupCdnUrl }));
    checkArgument(
      Number.isFinite(cdnTimeoutMs) && cdnTimeoutMs >= MIN_CDN_TIMEOUT_MS && cdnTimeoutMs <= MAX_CDN_TIMEOUT_MS,
      `cdnTimeoutMs must be a number from ${MIN_CDN_TIMEOUT_MS} to ${MAX_CDN_TIMEOUT_MS}, not ${cdnTimeoutMs}`,
    );
    this.#maxBitrateKbps = options.maxBitrateKbps;
    this.#outputOptions = { stream: options.stream, cdnTimeoutMs, audioCodecs: [], usesRawMpegAudio: false };
    this.#session = new ModuleSession(options, {
      getOutputOptions: () => this.#getOutputOptions(),
      handleStart: () => this.#updateSuspension(false),
      handleMessage: (message) => this.#handleMessage(message),
      handleLoadFailure: ({ name, detail }) => this.#setState(name === "denied" ? name : "connecting", detail),
      handleFailure: ({ detail }) => this.#leaveToCdn("failed", detail),
      handleRestart: () => this.#leaveToCdn("connecting", ""),
      handleUnload: () => this.destroy(),
    });
    this.#session.startSession();
  }

  /** @param {any} hls */
  attachHls(hls) {
    checkArgument(Boolean(hls?.config?.loader), "hls must be an instance of Hls");
    this.#attachPlayer(findVersionProblem("hls.js", hls.constructor.version), () => connectHls(this, hls));
  }

  /** @type {(player: any, shaka: any) => void} */
  attachShaka(player, shaka) {
    checkArgument(Boolean(shaka?.net?.NetworkingEngine), "shaka must be the namespace of Shaka Player");
    checkArgument(player instanceof shaka.Player, "player must be an instance of shaka.Player");
    this.#attachPlayer(findVersionProblem("Shaka Player", shaka.Player.version), () => connectShaka(this, player, shaka));
  }

  /** @param {any} player */
  attachDash(player) {
    checkArgument(typeof player?.extend === "function", "player must be a MediaPlayer of dash.js");
    checkArgument(!player.isReady(), "attachDash must be called before player.initialize");
    this.#attachPlayer(findVersionProblem("dash.js", player.getVersion()), () => connectDash(this, player));
  }

  /** @param {string | URL} url */
  coversUrl(url) {
    const { origin } = new URL(url, location.href);
    return origin === this.#origin || this.#hosts.hasOrigin(origin) || origin === this.#source.absoluteUrlPrefix;
  }

  /** @type {api.FogrelayGateway["fetch"]} */
  async fetch(input, options) {
    // The signal of a copy follows the original's only while the original is reachable.
    const request = input instanceof Request && !options ? input : new Request(input, options);
    if (request.method !== "GET" || !this.coversUrl(request.url)) return fetch(request);
    const id = ++this.#lastRequestId;
    const exchange = new ObjectExchange(request, this.#hosts, this.#counters, this.#joinGate, () => this.#exchanges.delete(id));
    const { pathname, search, searchParams } = new URL(request.url);
    this.#manifestCheck.addRequest(pathname, this.#source, this.#outputOptions.stream || (this.#streams[0]?.name ?? ""));
    if (this.#session.isRunning) {
      const range = request.headers.get("range") ?? "";
      const query = Object.fromEntries(searchParams);
      this.#exchanges.set(id, exchange);
      this.#session.postMessage({ type: "request", id, target: pathname + search, query, range });
    } else {
      exchange.continueFromCdn();
    }
    return exchange.response;
  }

  getState() {
    return { ...this.#state };
  }

  /**
   * For the project's own page, which is why cmaf.d.ts omits it.
   * @returns {Interruption & Pick<Status, "areServersUnreachable">}
   */
  getInterruption() {
    return {
      interruption: this.#state.detail,
      interruptionCause: this.#interruptionCause,
      areServersUnreachable: this.#areServersUnreachable,
      streams: this.#streams,
    };
  }

  getStatistics() {
    const renditions = this.#streams.flatMap((stream) => stream.renditions);
    const rendition = renditions.find(({ trackId }) => trackId === this.#source.trackId);
    return { ...this.#counters, bitrateKbps: rendition?.bitrateKbps ?? null };
  }

  getManifestUrl() {
    return this.#source.manifestPath ? this.#origin + this.#source.manifestPath : null;
  }

  /** @type {api.FogrelayGateway["selectStream"]} */
  selectStream(stream, cdnUrls) {
    checkArgument(typeof stream === "string", `stream must be a string, not ${stream}`);
    if (cdnUrls) this.#setOrigins(parseOrigins(cdnUrls));
    this.#manifestCheck.clearEvidence();
    if (stream === this.#outputOptions.stream || this.#state.name === "failed") return;
    this.#outputOptions.stream = stream;
    this.#source = UNKNOWN_SOURCE;
    this.#excludedTrackIds = [];
    this.#leaveToCdn("connecting", "");
    this.#session.postMessage({ type: "setStream", ...this.#getOutputOptions() });
  }

  getStreams() {
    return this.#streams.map(({ name, renditions }) => ({ name, renditions: renditions.map((item) => ({ ...item })) }));
  }

  /** @param {number} maxBitrateKbps */
  setMaxBitrate(maxBitrateKbps) {
    this.#maxBitrateKbps = checkMaxBitrate(maxBitrateKbps);
    this.#session.postMessage({ type: "setMaxBitrate", ...this.#getLimits() });
    this.#updatePlayer();
  }

  refreshToken() {
    this.#session.refreshToken();
  }

  destroy() {
    this.#session.stopSession();
    this.#leaveToCdn("destroyed", "");
  }

  /**
   * @param {string} versionProblem Unless it is empty, the player keeps its own loader.
   * @param {() => PlayerAdapter} connectPlayer
   */
  #attachPlayer(versionProblem, connectPlayer) {
    checkArgument(!this.#selection, "this gateway already has a player; create a gateway for each one");
    if (versionProblem) {
      console.warn(`fogrelay: the video plays from the CDN, because ${versionProblem}`);
      this.#session.stopSession();
      return this.#leaveToCdn("failed", versionProblem);
    }
    this.#adapter = connectPlayer();
    this.#selection = new VideoSelection(this.#adapter);
  }

  /** @param {string[]} origins */
  #setOrigins(origins) {
    this.#hosts = new CdnHosts(origins, () => getBufferSeconds(this.#adapter?.getMedia()));
    this.#hasCdn = origins.length > 0;
    this.#origin = origins[0] ?? location.origin;
  }

  #getOutputOptions() {
    return { ...this.#outputOptions, ...this.#getLimits(), hasCdn: this.#hasCdn };
  }

  #getLimits() {
    return { maxBitrateKbps: this.#maxBitrateKbps, excludedTrackIds: this.#excludedTrackIds };
  }

  /** @param {ModuleMessage} message */
  #handleMessage(message) {
    switch (message.type) {
      case "responseHead":
      case "responseData":
      case "responseEnd":
      case "responseMissing": {
        const exchange = this.#exchanges.get(message.id);
        if (message.type === "responseData") this.#manifestCheck.clearEvidence();
        if (message.type === "responseMissing") this.#exchanges.delete(message.id);
        return exchange?.handleMessage(message);
      }
      case "streamChanged":
        return void (this.#source = UNKNOWN_SOURCE);
      case "source":
        this.#source = message;
        return this.#updatePlayer();
      case "event":
        return this.#handleEvent(message);
      case "status":
        return this.#handleStatus(message);
    }
  }

  /** @param {ModuleEvent} event */
  #handleEvent({ name, detail }) {
    if (name === "skip") this.#counters.skippedCount++;
    if (name === "play") {
      this.#counters.playedCount++;
      this.#counters.fogBytes += detail.fogBytes;
      this.#counters.edgeBytes += detail.edgeBytes;
    }
    this.dispatchEvent(new CustomEvent(name, { detail }));
  }

  /** @param {Status} status */
  #handleStatus({ streams, cdnMaxBitrateKbps, interruption, interruptionCause, areServersUnreachable, isSuspendedByPolicy }) {
    this.#areServersUnreachable = areServersUnreachable;
    this.#cdnMaxBitrateKbps = cdnMaxBitrateKbps;
    // Between two matches the module has no catalog.
    if (streams.length > 0 && JSON.stringify(streams) !== JSON.stringify(this.#streams)) {
      this.#streams = streams;
      this.dispatchEvent(new CustomEvent("streams", { detail: { streams: this.getStreams() } }));
    }
    this.#updatePlayer();
    this.#session.postMessage({ type: "bufferLevel", seconds: getBufferSeconds(this.#adapter?.getMedia()) });
    const { fogBytes, edgeBytes, skippedCount, storeBytes } = this.#counters;
    const playedBytes = fogBytes + edgeBytes;
    this.#session.postMessage({ type: "traffic", playedBytes, skippedCount, storeBytes, ...this.#joinGate.traffic });
    this.#updateSuspension(isSuspendedByPolicy);
    const { problem } = this.#manifestCheck;
    this.#interruptionCause = interruptionCause;
    if (problem) return this.#setState("interrupted", problem);
    const idleName = interruption || this.#counters.playedCount > 0 ? "interrupted" : "connecting";
    const isDelivering = this.#source.manifestPath !== "" && this.#source.trackId !== null;
    this.#setState(STATE_NAMES[interruptionCause] ?? (isDelivering ? "delivering" : idleName), interruption);
  }

  /** @param {boolean} isSuspendedByPolicy */
  #updateSuspension(isSuspendedByPolicy) {
    const isPlaying = getBufferSeconds(this.#adapter?.getMedia()) !== null;
    const delaysJoin = this.#joinGate.delaysJoin(isSuspendedByPolicy, this.#source.trackId !== null, isPlaying);
    this.#session.postMessage({ type: "setSuspended", isSuspended: delaysJoin || this.#manifestCheck.problem !== "" });
  }

  #updatePlayer() {
    try {
      const limitKbps = combineLimits(this.#maxBitrateKbps, this.#cdnMaxBitrateKbps);
      const trackIds = this.#selection?.updatePlayer(this.#source, limitKbps);
      if (!trackIds || String(trackIds) === String(this.#excludedTrackIds)) return;
      this.#excludedTrackIds = trackIds;
      this.#session.postMessage({ type: "setMaxBitrate", ...this.#getLimits() });
    } catch (error) {
      // An exception would discard the module's further messages of this task.
      console.warn(`fogrelay: cannot select the player's rendition: ${describeError(error)}`);
    }
  }

  /** @type {(name: api.GatewayState["name"], detail: string) => void} */
  #leaveToCdn(name, detail) {
    this.#source = { ...this.#source, trackId: null };
    this.#cdnMaxBitrateKbps = 0;
    this.#interruptionCause = "";
    this.#updatePlayer();
    const exchanges = [...this.#exchanges.values()];
    this.#exchanges.clear();
    for (const exchange of exchanges) exchange.continueFromCdn();
    this.#setState(name, detail);
  }

  /** @type {(name: api.GatewayState["name"], detail: string) => void} */
  #setState(name, detail) {
    if (this.#state.name === "destroyed" || (name === this.#state.name && detail === this.#state.detail)) return;
    this.#state = { name, detail };
    this.dispatchEvent(new CustomEvent("statechange", { detail: this.getState() }));
  }
}
