// What the three loaders do with a request of their player.

/** @import {FogrelayGateway} from "../../cmaf.js" */
/** @import {Bytes} from "../messages.js" */

/**
 * @typedef {object} DownloadOptions
 * @property {(signal: AbortSignal) => Request | Promise<Request>} createRequest
 * @property {number} timeoutMs For the whole response. 0 means none.
 * @property {number} [headTimeoutMs] Until the response's head.
 * @property {(response: Response, headers: Record<string, string>) => void} handleHead
 * @property {(bytes: Bytes, response: Response) => unknown} handleBytes The download waits for a promise.
 */

export class ObjectDownload {
  /** @type {Promise<Response>} Settles after the last call of handleBytes. */
  result;
  isAborted = false;
  hasTimedOut = false;
  #controller = new AbortController();

  /**
   * @param {Pick<FogrelayGateway, "fetch">} gateway
   * @param {DownloadOptions} options
   */
  constructor(gateway, options) {
    this.result = this.#limitDuration(this.#readResponse(gateway, options), options.timeoutMs);
  }

  abort() {
    this.isAborted = true;
    this.#controller.abort();
  }

  /** @type {(operation: Promise<Response>, timeoutMs?: number) => Promise<Response>} */
  #limitDuration(operation, timeoutMs = 0) {
    if (!(timeoutMs > 0 && Number.isFinite(timeoutMs))) return operation;
    const handleTimeout = () => {
      this.hasTimedOut = true;
      this.#controller.abort();
    };
    const timer = setTimeout(handleTimeout, timeoutMs);
    return operation.finally(() => clearTimeout(timer));
  }

  /**
   * @param {Pick<FogrelayGateway, "fetch">} gateway
   * @param {DownloadOptions} options
   */
  async #readResponse(gateway, { createRequest, headTimeoutMs, handleHead, handleBytes }) {
    const { signal } = this.#controller;
    const response = await this.#limitDuration(gateway.fetch(await createRequest(signal)), headTimeoutMs);
    /** @type {Record<string, string>} */
    const headers = {};
    response.headers.forEach((value, name) => (headers[name] = value));
    handleHead(response, headers);
    for (const reader = response.body?.getReader(); reader;) {
      const { done, value } = await reader.read();
      signal.throwIfAborted();
      if (done) break;
      await handleBytes(value, response);
    }
    return response;
  }
}
