// Serves MPEG-TS on loopback, under a random path, to one reader at a time.
import { randomBytes, timingSafeEqual } from "crypto";
import { createServer } from "http";
import { findWorkingUrl } from "./url_probe.js";

/** @import {IncomingMessage, ServerResponse} from "http" */
/** @import {AddressInfo} from "net" */

const MAX_QUEUE_SIZE = 16 << 20;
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

  /** @param {() => void} restartStream Makes the next bytes start at a keyframe. */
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

  closeServer() {
    this.#reader?.socket?.destroy();
    const closeListener = () => this.#server.close();
    this.url.then(closeListener, () => {});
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
      return void findWorkingUrl(this.overflowUrls).then((url) => {
        response.writeHead(302, { ...HEADERS, Location: url });
        response.end();
      });
    } else {
      response.writeHead(200, { ...HEADERS, "Content-Type": "video/mp2t" });
      if (request.method === "GET") {
        this.#reader?.socket?.destroy();
        this.#reader = response;
        response.flushHeaders();
        return this.#restartStream();
      }
    }
    response.end();
  }
}
