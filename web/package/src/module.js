// Runs the WebAssembly module of src/apps/wasm_player/module.cpp, and its timer.

/** @import {ModuleMessage, PageMessage} from "./messages.js" */

/**
 * @typedef {object} Exports Each handler returns the time of the next timeout.
 * @property {WebAssembly.Memory} memory
 * @property {() => void} _initialize
 * @property {(size: number) => number} allocateInput
 * @property {(now: number) => number} handlePageMessage
 * @property {(now: number, id: number, rtpTimestamp: number) => number} handleNetworkMessage
 * @property {(now: number) => number} handleTimeout
 */

const WASI_NOT_IMPLEMENTED = 52;

export class PlayerModule {
  /** @type {Exports} */
  #exports;
  #timer = 0;
  #timeoutTime = Infinity;
  #hasTrapped = false;
  #handleMessage;

  /**
   * @param {WebAssembly.Module} module
   * @param {(message: ModuleMessage) => void} handleMessage Must not call this object.
   */
  constructor(module, handleMessage) {
    this.#handleMessage = handleMessage;
    const decoder = new TextDecoder();
    /** @type {(json: number, jsonSize: number, bytes: number, size: number) => void} */
    const postMessage = (json, jsonSize, bytes, size) => {
      const message = JSON.parse(decoder.decode(this.#viewMemory(json, jsonSize)));
      message.bytes = this.#viewMemory(bytes, size).slice();
      handleMessage(message);
    };
    /** @type {Record<string, (address: number, size: number) => number>} */
    const system = Object.fromEntries(
      WebAssembly.Module.imports(module).map(({ name }) => [name, () => WASI_NOT_IMPLEMENTED]),
    );
    system.random_get = (address, size) => {
      crypto.getRandomValues(this.#viewMemory(address, size));
      return 0;
    };
    const imports = { page: { postMessage }, wasi_snapshot_preview1: system };
    this.#exports = /** @type {Exports} */ (new WebAssembly.Instance(module, imports).exports);
    this.#exports._initialize();
  }

  get memoryBytes() {
    return this.#exports.memory.buffer.byteLength;
  }

  /** @param {PageMessage} message */
  handlePageMessage(message) {
    this.#writeInput(new TextEncoder().encode(JSON.stringify(message)));
    this.#callHandler(this.#exports.handlePageMessage);
  }

  /**
   * @param {number} id
   * @param {ArrayBuffer} bytes
   */
  handleNetworkMessage(id, bytes, rtpTimestamp = 0) {
    this.#writeInput(new Uint8Array(bytes));
    this.#callHandler(this.#exports.handleNetworkMessage, id, rtpTimestamp);
  }

  /** @param {Exports["handleNetworkMessage"]} handler */
  #callHandler(handler, id = 0, rtpTimestamp = 0) {
    if (this.#hasTrapped) return;
    try {
      this.#scheduleTimeout(handler(performance.now(), id, rtpTimestamp));
    } catch (error) {
      this.#hasTrapped = true; // A C++ exception has already posted its own message.
      this.#handleMessage({ type: "error", message: String(error) });
    }
  }

  /** @param {number} time */
  #scheduleTimeout(time) {
    if (time >= this.#timeoutTime) return;
    this.#timeoutTime = time;
    clearTimeout(this.#timer);
    const handleTimeout = () => {
      this.#timeoutTime = Infinity;
      this.#callHandler(this.#exports.handleTimeout);
    };
    this.#timer = setTimeout(handleTimeout, Math.max(0, Math.ceil(time - performance.now())));
  }

  /** @param {Uint8Array} bytes */
  #writeInput(bytes) {
    if (this.#hasTrapped) return;
    this.#viewMemory(this.#exports.allocateInput(bytes.length), bytes.length).set(bytes);
  }

  /**
   * @param {number} address
   * @param {number} size
   */
  #viewMemory(address, size) {
    return new Uint8Array(this.#exports.memory.buffer, address, size);
  }
}
