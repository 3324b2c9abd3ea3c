// One request for an object. The module answers it as far as it can, and a CDN continues at the missing byte.
import { describeError } from "../resource_loading.js";
import { joinBytes } from "./byte_arrays.js";

/** @import {Bytes, ResponseMessage} from "../messages.js" */
/** @import {CdnHosts} from "./cdn_hosts.js" */
/** @import {JoinGate} from "./join_gate.js" */
/** @typedef {Record<"storeBytes" | "cdnBytes" | "continuedCount" | "abortedCount", number>} Counters */

const IDLE_TIMEOUT_MS = 20000;
const BODILESS_STATUSES = [204, 205, 304];

export class ObjectExchange {
  /** @type {Promise<Response>} */
  response;
  #request;
  #hosts;
  #counters;
  #gate;
  #handleEnd;
  #hasEnded = false;
  #cdnRequest = new AbortController();
  /** @type {(response: Response) => void} */
  #resolveResponse = () => {};
  /** @type {(error: unknown) => void} */
  #rejectResponse = () => {};
  /** @type {ReadableStreamDefaultController<Bytes> | undefined} Set once the head is sent. */
  #body;
  /** @type {Bytes[]} */
  #sentBlocks = [];
  /** What a CDN's response must have, to continue this one. `offset` is that of the body's first byte in it. */
  #continuation = { status: 200, contentRange: /** @type {string | null} */ (null), offset: 0 };

  /**
   * @param {Request} request
   * @param {CdnHosts} hosts
   * @param {Counters} counters
   * @param {JoinGate} gate
   * @param {() => void} handleEnd
   */
  constructor(request, hosts, counters, gate, handleEnd) {
    this.#request = request;
    this.#hosts = hosts;
    this.#counters = counters;
    this.#gate = gate;
    this.#handleEnd = handleEnd;
    this.response = new Promise((resolve, reject) => {
      this.#resolveResponse = resolve;
      this.#rejectResponse = reject;
    });
    const abortExchange = () => this.#endExchange(new DOMException("The request was aborted", "AbortError"));
    if (request.signal.aborted) queueMicrotask(abortExchange);
    else request.signal.addEventListener("abort", abortExchange);
  }

  /** @param {ResponseMessage} message */
  handleMessage(message) {
    if (message.type === "responseHead") {
      // The module streams only responses that last to the object's end.
      this.#continuation.offset = Number(/\d+/.exec(new Headers(message.headers).get("Content-Range") ?? "0"));
      return this.#sendHead(message, this.#request.url);
    }
    if (message.type === "responseEnd") return this.#endExchange();
    if (message.type === "responseMissing") return void this.continueFromCdn();
    this.#counters.storeBytes += message.bytes.length;
    this.#sendBytes(message.bytes);
  }

  async continueFromCdn() {
    if (this.#body) this.#counters.continuedCount++;
    const origins = this.#hosts.listOrigins();
    let cause = "the stream lacks it, and cdnUrl is not set";
    for (const origin of origins) {
      if (this.#hasEnded) return;
      try {
        await this.#downloadObject(origin, origin !== origins.at(-1));
        return this.#endExchange();
      } catch (error) {
        if (!this.#hasEnded) this.#hosts.recordFailure(origin);
        cause = `${origin}: ${describeError(error)}`;
      }
    }
    if (this.#body && !this.#hasEnded) this.#counters.abortedCount++;
    this.#endExchange(new TypeError(`Cannot load ${new URL(this.#request.url).pathname} (${cause})`));
  }

  /**
   * @param {string} origin
   * @param {boolean} hasBackup
   */
  async #downloadObject(origin, hasBackup) {
    const controller = (this.#cdnRequest = new AbortController());
    /** @type {<T>(operation: Promise<T>) => Promise<T>} */
    const limitDuration = (operation) => {
      const timer = setTimeout(() => controller.abort(), hasBackup ? this.#hosts.getFailoverTimeoutMs() : IDLE_TIMEOUT_MS);
      return operation.finally(() => clearTimeout(timer));
    };
    let download;
    try {
      const { url, credentials, cache } = this.#request;
      const headers = new Headers(this.#request.headers);
      // For a range of a growing object, a CDN may send only the bytes that exist (RFC 8673, 2.1).
      if (this.#body && this.#continuation.status !== 206) headers.delete("Range");
      const { pathname, search } = new URL(url);
      const options = { headers, credentials, cache, signal: controller.signal };
      const response = await limitDuration(fetch(origin + pathname + search, options));
      const head = { status: response.status, contentRange: response.headers.get("Content-Range"), offset: 0 };
      const { status, contentRange } = this.#continuation;
      if (this.#body ? head.status !== status || head.contentRange !== contentRange : head.status >= 500 && hasBackup) {
        throw new Error(`HTTP status ${response.status}`);
      }
      download = this.#gate.startDownload(Number(response.headers.get("Content-Length")) || 0);
      if (!this.#body) {
        this.#continuation = head;
        this.#sendHead(response, response.redirected ? response.url : url);
      }
      let skippedSize = this.#continuation.offset;
      const reader = response.body?.getReader();
      let prefix = joinBytes(this.#sentBlocks);
      while (reader) {
        const { done, value: block } = await limitDuration(reader.read());
        if (done) break;
        const value = block.subarray(skippedSize);
        skippedSize -= block.length - value.length;
        const knownBytes = prefix.subarray(0, value.length);
        if (knownBytes.some((byte, index) => byte !== value[index])) throw new Error("it has another version");
        prefix = prefix.subarray(knownBytes.length);
        this.#counters.cdnBytes += block.length;
        download.addBytes(block.length);
        this.#sendBytes(value.subarray(knownBytes.length));
      }
      if (prefix.length > 0) throw new Error("it has a shorter version");
    } finally {
      download?.endDownload();
      controller.abort();
    }
  }

  /**
   * @param {{status: number, headers: HeadersInit}} head
   * @param {string} url
   */
  #sendHead({ status, headers }, url) {
    const body = new ReadableStream({
      start: (controller) => void (this.#body = controller),
      cancel: () => this.#endExchange(new DOMException("The response was cancelled", "AbortError")),
    });
    const response = new Response(BODILESS_STATUSES.includes(status) ? null : body, { status, headers });
    this.#resolveResponse(Object.defineProperty(response, "url", { value: url }));
  }

  /** @param {Bytes} bytes */
  #sendBytes(bytes) {
    if (this.#hasEnded || bytes.length === 0) return;
    this.#sentBlocks.push(bytes);
    this.#body?.enqueue(bytes.slice()); // A player may transfer the buffer to a worker.
  }

  /** @param {unknown} [error] */
  #endExchange(error) {
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    this.#cdnRequest.abort();
    this.#handleEnd();
    if (!this.#body) this.#rejectResponse(error);
    else if (error) this.#body.error(error);
    else this.#body.close();
  }
}
