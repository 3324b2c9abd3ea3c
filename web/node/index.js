// The package's entry point for Node.js 8 and later. ../package/node.d.cts documents it.
import { EventEmitter } from "events";
import { readFileSync } from "fs";
import { join } from "path";
import { PlayerModule } from "../package/src/module.js";
import { Sockets } from "./sockets.js";
import { StreamServer } from "./stream_server.js";

/** @import {ModuleMessage, PageMessage} from "../package/src/messages.js" */
/** @import {ServiceOptions} from "../package/node.cjs" */

const CLOSE_DELAY_MS = 500; // The messages that end the session must leave first.
const REOPEN_TIMEOUT_MS = 20000; // From an admission, for the app to leave the CDN.

export class FogrelayService extends EventEmitter {
  #statistics = { playedCount: 0, skippedCount: 0, fogBytes: 0, edgeBytes: 0 };
  #module;
  #sockets = new Sockets((address, isTcp, datagram) => this.#module.handleDatagram(address, isTcp, datagram));
  #server;
  #isDestroyed = false;
  /** @type {NodeJS.Timeout | undefined} */
  #reopenTimer;

  /** @param {ServiceOptions} options */
  constructor({ clusterJson, token, stream = "", maxBitrateKbps = 0, edgeOnly = false }) {
    super();
    for (const [name, value] of Object.entries({ clusterJson, token, stream })) {
      if (typeof value !== "string") throw new TypeError(`${name} must be a string, not ${typeof value}`);
    }
    if (!(maxBitrateKbps >= 0 && maxBitrateKbps <= 1e9)) {
      throw new TypeError(`maxBitrateKbps must be a number from 0 to 1000000000, not ${maxBitrateKbps}`);
    }
    const module = new WebAssembly.Module(readFileSync(join(__dirname, "player.wasm")));
    this.#module = new PlayerModule(module, (message) => this.#handleMessage(message));
    this.#server = new StreamServer(() => {
      this.#postMessage({ type: "setSuspended", isSuspended: false });
      this.#postMessage({ type: "restartMedia" });
    });
    this.#postMessage({
      type: "start",
      isService: true,
      cluster: clusterJson,
      token: token.trim(),
      stream,
      maxBitrateKbps,
      excludedTrackIds: [],
      isEdgeOnly: edgeOnly,
      audioCodecs: [],
      usesRawMpegAudio: false,
    });
  }

  getUrl() {
    return this.#server.url;
  }

  getStatistics() {
    return { ...this.#statistics };
  }

  /** @param {string} token */
  setToken(token) {
    this.#postMessage({ type: "setToken", token: token.trim() });
  }

  /** @param {string} clusterJson */
  updateAddresses(clusterJson) {
    this.#postMessage({ type: "updateAddresses", cluster: clusterJson });
  }

  destroy() {
    if (this.#isDestroyed) return;
    this.#postMessage({ type: "stop" });
    this.#isDestroyed = true;
    this.#server.closeServer();
    setTimeout(() => this.#sockets.closeSockets(), CLOSE_DELAY_MS);
  }

  /** A reader that stays on the CDN must not get the stream a second time over its line. */
  #suspendUnlessReopened() {
    const handleTimeout = () => {
      const isAbandoned = this.#server.hasReaderLeft() && this.#server.overflowUrls.length === 0;
      if (isAbandoned) this.#postMessage({ type: "setSuspended", isSuspended: true });
    };
    clearTimeout(this.#reopenTimer);
    this.#reopenTimer = setTimeout(handleTimeout, REOPEN_TIMEOUT_MS).unref();
  }

  /** @param {PageMessage} message */
  #postMessage(message) {
    if (!this.#isDestroyed) this.#module.handlePageMessage(message);
  }

  /**
   * A listener may call this object, so it runs after the module has returned.
   * @param {ModuleMessage} message
   */
  #handleMessage(message) {
    if (message.type === "sendDatagram") {
      this.#sockets.sendDatagram(message);
    } else if (message.type === "streamData") {
      this.#server.writeBytes(message.bytes);
    } else if (message.type === "status") {
      const urls = message.overflowUrls ?? [];
      if (urls.length === 0 && this.#server.overflowUrls.length > 0) this.#suspendUnlessReopened();
      this.#server.setOverflowUrls(urls);
    } else if (message.type === "event") {
      if (message.name === "skip") this.#statistics.skippedCount++;
      if (message.name === "play") {
        this.#statistics.playedCount++;
        this.#statistics.fogBytes += message.detail.fogBytes;
        this.#statistics.edgeBytes += message.detail.edgeBytes;
      }
      process.nextTick(() => this.emit(message.name, message.detail));
    } else if (message.type === "warning") {
      process.nextTick(() => this.emit("warning", message.message));
    } else if (message.type === "error") {
      process.nextTick(() => {
        if (this.#isDestroyed) return;
        this.destroy();
        this.emit("error", new Error(message.message));
      });
    }
  }
}
