// Runs the WebAssembly module in its worker, and supplies it with connections, tokens and addresses.
import { AddressRefresh } from "./address_refresh.js";
import { PeerConnections } from "./peer_connections.js";
import * as states from "./player_state.js";
import { describeError, retryOperation } from "./resource_loading.js";
import { TokenRenewal } from "./token_renewal.js";
import { fetchModule, startWorker } from "./worker_loading.js";

/** @import {PlayerState, SessionOptions} from "../index.js" */
/** @import {ModuleMessage, OutputOptions, PageMessage, Status} from "./messages.js" */
/** @typedef {(detail: string) => PlayerState} StateFactory */

/**
 * @typedef {object} SessionHost
 * @property {() => OutputOptions} getOutputOptions
 * @property {() => void} handleStart The module takes messages from now on.
 * @property {(message: ModuleMessage) => void} handleMessage
 * @property {(state: PlayerState) => void} handleLoadFailure Another attempt follows.
 * @property {(state: PlayerState) => void} handleFailure The session has stopped.
 * @property {() => void} handleRestart After a return from the back/forward cache. handleStart follows.
 * @property {() => void} handleUnload It must call stopSession.
 */

const CLOSE_DELAY_MS = 500; // The messages that end the session must leave first.
const UNLOAD_DELAY_MS = 30;

export class ModuleSession {
  #lifetime = new AbortController();
  #retryTrigger = new EventTarget();
  #host;
  #isEdgeOnly;
  #tokens;
  #addresses;
  #hasStarted = false;
  #isInPageCache = false;
  /** @type {Worker | undefined} */
  #worker;
  /** @type {PeerConnections | undefined} */
  #peers;

  /**
   * @param {Required<SessionOptions>} options
   * @param {SessionHost} host
   */
  constructor({ clusterUrl, getToken, edgeOnly }, host) {
    this.#host = host;
    this.#isEdgeOnly = edgeOnly;
    this.#tokens = new TokenRenewal(getToken);
    this.#addresses = new AddressRefresh(clusterUrl);
    addEventListener("pagehide", (event) => this.#handlePageHide(event), this.#lifetime);
    addEventListener("pageshow", () => this.#handlePageShow(), this.#lifetime);
  }

  get isRunning() {
    return this.#hasStarted;
  }

  /** @param {Record<string, unknown>} features What the host needs of the browser, by name. */
  startSession(features = {}) {
    const allFeatures = { ...features, WebAssembly: globalThis.WebAssembly, "Web Workers": globalThis.Worker };
    const missingFeature = Object.entries(allFeatures).find(([, feature]) => !feature)?.[0];
    if (missingFeature) this.#reportFailure(states.createUnsupportedEngineState(`It has no ${missingFeature}`));
    else this.#loadModule().catch((error) => this.#reportError(error));
  }

  stopSession() {
    if (this.#lifetime.signal.aborted) return;
    this.#lifetime.abort();
    this.postMessage({ type: "stop" });
    this.#hasStarted = false;
    setTimeout(() => this.#closeWorker(), CLOSE_DELAY_MS);
  }

  /** @param {PageMessage} message */
  postMessage(message) {
    if (this.#hasStarted) this.#worker?.postMessage(message);
  }

  fetchDescription() {
    return this.#addresses.fetchDescription();
  }

  refreshToken() {
    this.#tokens.expireToken();
    this.#retryTrigger.dispatchEvent(new Event("retry"));
  }

  async #loadModule() {
    const { signal } = this.#lifetime;
    /** @type {<T>(load: () => Promise<T>, text: string, createState?: StateFactory) => Promise<T>} */
    const loadResource = (load, text, createState = states.createLoadingState) => {
      const reportFailure = (/** @type {string} */ cause) =>
        signal.aborted ? undefined : this.#host.handleLoadFailure(createState(`${text} (${cause})`));
      return retryOperation(load, reportFailure, signal, this.#retryTrigger);
    };
    const [worker, moduleBytes, cluster, token] = await Promise.all([
      loadResource(startWorker, "Cannot load the player").then((worker) => this.#attachWorker(worker)),
      loadResource(fetchModule, "Cannot load the player"),
      loadResource(() => this.fetchDescription(), "Cannot load the cluster description"),
      loadResource(() => this.#tokens.requestToken(), "Cannot get a viewer token", states.createSignInState),
    ]);
    if (signal.aborted) return;
    worker.postMessage(moduleBytes, [moduleBytes]);
    this.#hasStarted = true;
    this.postMessage({ type: "start", cluster, token, isEdgeOnly: this.#isEdgeOnly, ...this.#host.getOutputOptions() });
    this.#host.handleStart();
  }

  /** @param {Worker} worker */
  #attachWorker(worker) {
    if (this.#lifetime.signal.aborted) worker.terminate();
    worker.onerror = (event) => this.#reportError(event.message);
    worker.onmessage = ({ data }) => data.forEach(this.#handleMessage, this);
    this.#peers = new PeerConnections(worker);
    return (this.#worker = worker);
  }

  /** @param {ModuleMessage} message */
  #handleMessage(message) {
    if (this.#lifetime.signal.aborted || this.#isInPageCache) return;
    switch (message.type) {
      case "openPeer":
        return this.#peers?.openConnection(message);
      case "send":
        return this.#peers?.sendDatagram(message);
      case "probeNat":
        return this.#peers?.probeNat(message);
      case "querySite":
        return this.#peers?.querySite(message);
      case "close":
        return this.#peers?.closeConnection(message.id);
      case "warning":
        return console.warn(`fogrelay: ${message.message}`);
      case "error":
        return this.#reportError(message.message);
      case "status":
        this.#refreshCredentials(message);
    }
    this.#host.handleMessage(message);
  }

  /** @param {Status} status */
  #refreshCredentials(status) {
    this.#tokens.renewToken(status.metrics.player_access_denied === 1).then((token) => {
      if (token) this.postMessage({ type: "setToken", token });
    });
    this.#addresses.refreshDescription(status).then((cluster) => {
      if (cluster) this.postMessage({ type: "updateAddresses", cluster });
    });
  }

  /** @param {PageTransitionEvent} event */
  #handlePageHide(event) {
    if (!event.persisted) {
      this.#host.handleUnload();
    } else if (this.#hasStarted) {
      this.postMessage({ type: "stop" });
      this.#isInPageCache = true;
    }
    // The worker ends or freezes with this task. If it has not left by then, the viewer's bandwidth stays
    // reserved for the grace period.
    for (const endTime = performance.now() + UNLOAD_DELAY_MS; performance.now() < endTime;);
  }

  #handlePageShow() {
    if (!this.#isInPageCache) return;
    this.#isInPageCache = this.#hasStarted = false;
    this.#closeWorker();
    this.#host.handleRestart();
    this.startSession();
  }

  #closeWorker() {
    this.#peers?.closeConnections();
    this.#worker?.terminate();
  }

  /** @param {unknown} error */
  #reportError(error) {
    this.#reportFailure(states.createFailureState(describeError(error)));
  }

  /** @param {PlayerState} state */
  #reportFailure(state) {
    if (this.#lifetime.signal.aborted) return;
    this.stopSession();
    this.#host.handleFailure(state);
  }
}
