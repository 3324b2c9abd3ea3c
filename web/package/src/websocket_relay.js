// Firefox closes the WebSockets of a page and its workers when a navigation starts, before the player
// can leave at pagehide. Those of a shared worker stay open.

export const MAX_BUFFERED_SIZE = 16384;

/** @type {MessagePort | undefined} */
let relayPort;

/**
 * Runs in the shared worker. Each request has a URL, and a port for that socket.
 * @param {MessagePort} port
 */
export function relayWebSockets(port) {
  port.onmessage = ({ data: url, ports: [socketPort] }) => {
    if (!socketPort) return;
    const socket = createDirectSocket(url);
    socket.onclose = socket.onopen = ({ type }) => socketPort.postMessage(type);
    socket.onmessage = ({ data }) => socketPort.postMessage(data);
    socketPort.onmessage = ({ data }) => {
      if (data === "close") socket.close();
      else if (socket.bufferedAmount < MAX_BUFFERED_SIZE) socket.send(data);
    };
    socketPort.postMessage("connecting");
  };
  port.postMessage("ready");
}

/** @param {MessagePort} port Later sockets use this relay. */
export function setRelayPort(port) {
  relayPort = port;
}

/** @param {string} url */
export function createSocket(url) {
  if (!relayPort) return createDirectSocket(url);
  return /** @type {WebSocket} */ (/** @type {unknown} */ (new RelayedSocket(relayPort, url)));
}

/** @param {string} url */
function createDirectSocket(url) {
  const socket = new WebSocket(url);
  socket.binaryType = "arraybuffer";
  return socket;
}

/** Has the members of WebSocket that the player uses. */
class RelayedSocket extends EventTarget {
  /** @type {number} */
  readyState = WebSocket.CONNECTING;
  bufferedAmount = 0;
  #port;
  #hasAnswer = false;

  /**
   * @param {MessagePort} port
   * @param {string} url
   */
  constructor(port, url) {
    super();
    const { port1, port2 } = new MessageChannel();
    this.#port = port1;
    port1.onmessage = ({ data }) => {
      this.#hasAnswer = true;
      if (data === "open") this.readyState = WebSocket.OPEN;
      this.dispatchEvent(new MessageEvent(typeof data === "string" ? data : "message", { data }));
    };
    port.postMessage(url, [port2]);
  }

  /** @param {Uint8Array} bytes */
  send(bytes) {
    this.#port.postMessage(bytes.slice());
  }

  close() {
    this.#port.postMessage("close");
    if (!this.#hasAnswer) relayPort = undefined; // The relay has failed.
  }
}
