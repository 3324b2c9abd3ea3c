// Runs the WebAssembly module of src/apps/wasm_player/module.cpp, and its timer.

/** @import {ModuleMessage, PageMessage} from "./messages.js" */

/**
 * @typedef {object} Exports Each handler returns the time of the next timeout.
 * @property {WebAssembly.Memory} memory
 * @property {() => void} _initialize
 * @property {(size: number) => number} allocateInput
 * @property {(now: number) => number} handlePageMessage
 * @property {(now: number, id: number, rtpTimestamp: number) => number} handleNetworkMessage
 * @property {(now: number, addressSize: number, isTcp: number) => number} handleDatagram
 * @property {(now: number) => number} handleTimeout
 */

const WASI_NOT_IMPLEMENTED = 52;

export class PlayerModule {
  /** @type {Exports} */
  #exports;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #timeoutTime = Infinity;
  #memory = new Uint8Array();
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
  handleNetworkMessage(id, bytes, rtpTimestamp = -1) {
    this.#writeInput(new Uint8Array(bytes));
    this.#callHandler(this.#exports.handleNetworkMessage, id, rtpTimestamp);
  }

  /**
   * @param {string} address "IP:PORT".
   * @param {boolean} isTcp
   * @param {Uint8Array} datagram
   */
  handleDatagram(address, isTcp, datagram) {
    this.#writeInput(datagram, address);
    this.#callHandler(this.#exports.handleDatagram, address.length, Number(isTcp));
  }

  /** @param {(now: number, first: number, second: number) => number} handler */
  #callHandler(handler, first = 0, second = 0) {
    if (this.#hasTrapped) return;
    try {
      this.#scheduleTimeout(handler(performance.now(), first, second));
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

  /**
   * @param {Uint8Array} bytes
   * @param {string} prefix ASCII.
   */
  #writeInput(bytes, prefix = "") {
    if (this.#hasTrapped) return;
    const address = this.#exports.allocateInput(prefix.length + bytes.length);
    const { buffer } = this.#exports.memory; // Growth replaces it, and Node.js 8 does not detach the old one.
    if (this.#memory.buffer !== buffer) this.#memory = new Uint8Array(buffer);
    for (let index = 0; index < prefix.length; index++) this.#memory[address + index] = prefix.charCodeAt(index);
    this.#memory.set(bytes, address + prefix.length);
  }

  /**
   * @param {number} address
   * @param {number} size
   */
  #viewMemory(address, size) {
    return new Uint8Array(this.#exports.memory.buffer, address, size);
  }
}
