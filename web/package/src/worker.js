// The worker, which browsers do not throttle in a hidden tab. Datagrams pass through the page only in an
// engine that cannot transfer a data channel.
import "./polyfills.js";
import { PlayerModule } from "./module.js";
import { createWebSocket, probeHost } from "./websocket_opening.js";
import { MAX_BUFFERED_SIZE, relayWebSockets, setRelayPort } from "./websocket_relay.js";

/** @import {ModuleMessage} from "./messages.js" */

/** @type {PlayerModule} */
let player;
/** @type {Map<number, WebSocket | RTCDataChannel | null>} Null until it is created, and if the page keeps it. */
const sockets = new Map();
/** @type {Map<number, ReadableStreamDefaultReader>} */
const readers = new Map();
/** @type {ModuleMessage[]} */
const outgoingMessages = [];

/** @param {ModuleMessage} message */
function postToPage(message) {
  if (outgoingMessages.push(message) > 1) return;
  queueMicrotask(() => {
    const messages = outgoingMessages.splice(0);
    const transfer = messages.flatMap((item) => (item.type === "segment" ? item.bytes.buffer : []));
    /** @type {Worker["postMessage"]} */ (postMessage)(messages, transfer);
  });
}

/**
 * @param {number} id
 * @param {WebSocket | RTCDataChannel} socket
 */
function addSocket(id, socket) {
  socket.addEventListener("open", () => player.handlePageMessage({ type: "opened", id }));
  socket.addEventListener("close", () => player.handlePageMessage({ type: "failed", id }));
  socket.addEventListener("message", (event) => player.handleNetworkMessage(id, Reflect.get(event, "data")));
  socket.binaryType = "arraybuffer";
  sockets.set(id, socket);
}

/** @param {{id: number, host: string}} request */
async function openWebSocket({ id, host }) {
  sockets.set(id, null);
  const isReachable = await probeHost(host);
  if (!sockets.has(id)) return;
  if (!isReachable) return player.handlePageMessage({ type: "failed", id });
  addSocket(id, createWebSocket(host));
}

/** @param {ModuleMessage} message */
function handleModuleMessage(message) {
  if (message.type === "openWebSocket") {
    openWebSocket(message).catch((error) => postToPage({ type: "error", message: String(error) }));
  } else if (message.type === "openPeer") {
    sockets.set(message.id, null);
    postToPage(message);
  } else if (message.type === "send") {
    const socket = sockets.get(message.id);
    if (socket === null) return postToPage(message);
    const isOpen = socket?.readyState === WebSocket.OPEN || socket?.readyState === "open";
    if (isOpen && socket.bufferedAmount < MAX_BUFFERED_SIZE) socket.send(message.bytes);
  } else if (message.type === "close") {
    sockets.get(message.id)?.close();
    sockets.delete(message.id);
    readers.get(message.id)?.cancel();
    readers.delete(message.id);
    postToPage(message);
  } else if (message.type === "status") {
    const clockOffsetMs = Date.now() - performance.now();
    postToPage({ ...message, memoryBytes: player.memoryBytes, clockOffsetMs });
  } else {
    postToPage(message);
  }
}

/** @param {{readable: ReadableStream<RTCEncodedAudioFrame>, options: {id: number}}} transformer */
async function readRtpPackets({ readable, options }) {
  if (!sockets.has(options.id)) return;
  const reader = readable.getReader();
  readers.set(options.id, reader);
  for (let result = await reader.read(); !result.done; result = await reader.read()) {
    const frame = result.value;
    const timestamp = frame.timestamp ?? frame.getMetadata().rtpTimestamp;
    player.handleNetworkMessage(options.id, frame.data, timestamp);
  }
}

addEventListener("message", ({ data }) => {
  // Chromium 69 cannot pass a compiled module to a worker.
  if (data instanceof ArrayBuffer) player = new PlayerModule(new WebAssembly.Module(data), handleModuleMessage);
  else if (data instanceof MessagePort) setRelayPort(data);
  else if (data.datagram) player.handleNetworkMessage(data.id, data.datagram);
  else if (!data.channel) player.handlePageMessage(data);
  else if (sockets.has(data.id)) addSocket(data.id, data.channel);
});
addEventListener("rtctransform", (event) => readRtpPackets(Reflect.get(event, "transformer")));
// As a shared worker, this script is only the relay, and has no postMessage.
addEventListener("connect", (event) => relayWebSockets(Reflect.get(event, "ports")[0]));
globalThis.postMessage?.([]); // Tells the page that this script has loaded.
