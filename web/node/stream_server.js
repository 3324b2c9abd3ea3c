// Serves MPEG-TS on loopback, under a random path, to one reader at a time.
import { randomBytes, timingSafeEqual } from "crypto";
import { createServer } from "http";
import { findWorkingUrl } from "./url_probe.js";

/** @import {IncomingMessage, ServerResponse} from "http" */
/** @import {AddressInfo} from "net" */

const MAX_QUEUE_SIZE = 16 << 20;
const HEAD_TIMEOUT_MS = 2000; // Until its first bytes, or this time, a reader can still be redirected.
// The path is the credential, so a web app of any origin that knows it may read the stream.
const HEADERS = { "Access-Control-Allow-Origin": "*", "Cache-Control": "no-store", Connection: "close" };

export class StreamServer {
  /** @type {string[]} If it is not empty, a new reader is redirected to the first that works. */
  overflowUrls = [];
  /** @type {Promise<string>} */
  url;
  #path = Buffer.from(`/${randomBytes(16).toString("hex")}/stream.ts`);
  #server = createServer((request, response) => this.#handleRequest(request, response));
  /** @type {ServerResponse | undefined} */
  #reader;
  #restartStream;
  #hasRedirected = false;

  /** @param {() => void} restartStream Runs for each new reader, whose bytes must start at a keyframe. */
  constructor(restartStream) {
    this.#restartStream = restartStream;
    this.url = new Promise((resolve, reject) => {
      this.#server.on("error", reject).listen(0, "127.0.0.1", () => {
        resolve(`http://127.0.0.1:${/** @type {AddressInfo} */ (this.#server.address()).port}${this.#path}`);
      });
    });
  }

  /** @param {Uint8Array} bytes */
  writeBytes(bytes) {
    const socket = this.#reader?.socket;
    if (!socket || socket.destroyed) return;
    if (socket.bufferSize > MAX_QUEUE_SIZE) socket.destroy();
    else this.#reader?.write(Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length));
  }

  /** @param {string[]} urls */
  setOverflowUrls(urls) {
    this.overflowUrls = urls;
    if (urls.length === 0 || !this.#reader || this.#reader.headersSent) return;
    this.#redirectToCdn(this.#reader);
    this.#reader = undefined;
  }

  /** True if the latest request has gone to the CDN, and no earlier reader remains. */
  hasReaderLeft() {
    return this.#hasRedirected && (this.#reader?.socket?.destroyed ?? true);
  }

  closeServer() {
    this.#reader?.socket?.destroy();
    const closeListener = () => this.#server.close();
    this.url.then(closeListener, () => {});
  }

  /** @param {ServerResponse} response */
  #redirectToCdn(response) {
    this.#hasRedirected = true;
    void findWorkingUrl(this.overflowUrls).then((url) => {
      response.writeHead(302, { ...HEADERS, Location: url });
      response.end();
    });
  }

  /**
   * @param {IncomingMessage} request
   * @param {ServerResponse} response
   */
  #handleRequest(request, response) {
    const path = Buffer.from(request.url ?? "");
    if (path.length !== this.#path.length || !timingSafeEqual(path, this.#path)) {
      response.writeHead(404, { Connection: "close" });
    } else if (this.overflowUrls.length > 0) {
      return this.#redirectToCdn(response);
    } else {
      for (const [name, value] of Object.entries({ ...HEADERS, "Content-Type": "video/mp2t" })) {
        response.setHeader(name, value);
      }
      if (request.method === "GET") {
        this.#reader?.socket?.destroy();
        this.#reader = response;
        this.#hasRedirected = false;
        setTimeout(() => this.#reader === response && response.flushHeaders(), HEAD_TIMEOUT_MS).unref();
        return this.#restartStream();
      }
    }
    response.end();
  }
}
