// A player's UDP sockets, and its TCP connections to edges. A datagram that cannot be sent is dropped, and the
// player's retries recover from that.
import { createSocket } from "dgram";
import { connect } from "net";

/** @import {Socket as UdpSocket} from "dgram" */
/** @import {Socket as TcpSocket} from "net" */

const RECEIVE_BUFFER_SIZE = 2 << 20;
const FRAME_HEADER_SIZE = 2;
const MAX_QUEUE_SIZE = 256 << 10;
const FIRST_FRAME_TIMEOUT_MS = 3000;
const IDLE_TIMEOUT_MS = 10000;

/** @param {string} address "IP:PORT", with an IPv6 address in brackets. */
function splitAddress(address) {
  const index = address.lastIndexOf(":");
  return { host: address.slice(0, index).replace(/[[\]]/g, ""), port: Number(address.slice(index + 1)) };
}

export class Sockets {
  /** @type {Map<string, UdpSocket>} By address family. */
  #udpSockets = new Map();
  /** @type {Map<string, TcpSocket>} By address. */
  #connections = new Map();
  #handleDatagram;

  /** @param {(address: string, isTcp: boolean, datagram: Uint8Array) => void} handleDatagram */
  constructor(handleDatagram) {
    this.#handleDatagram = handleDatagram;
  }

  /** @param {{address: string, isTcp: boolean, bytes: Uint8Array}} message */
  sendDatagram({ address, isTcp, bytes }) {
    if (isTcp) {
      const connection = this.#connections.get(address) ?? this.#openConnection(address);
      const header = Buffer.from([bytes.length >> 8, bytes.length & 0xff]);
      if (connection.bufferSize < MAX_QUEUE_SIZE) connection.write(Buffer.concat([header, bytes]));
    } else {
      const type = address.startsWith("[") ? "udp6" : "udp4";
      const { host, port } = splitAddress(address);
      (this.#udpSockets.get(type) ?? this.#openUdpSocket(type)).send(bytes, port, host);
    }
  }

  closeSockets() {
    for (const socket of this.#udpSockets.values()) socket.close();
    for (const connection of this.#connections.values()) connection.destroy();
  }

  /** @param {"udp4" | "udp6"} type */
  #openUdpSocket(type) {
    const socket = createSocket({ type, recvBufferSize: RECEIVE_BUFFER_SIZE });
    socket.on("error", () => {});
    socket.on("message", (datagram, { address, port }) =>
      this.#handleDatagram(type === "udp6" ? `[${address}]:${port}` : `${address}:${port}`, false, datagram),
    );
    this.#udpSockets.set(type, socket);
    return socket;
  }

  /** @param {string} address */
  #openConnection(address) {
    const connection = connect(splitAddress(address)).setNoDelay();
    const closeConnection = () => {
      clearTimeout(timer);
      if (this.#connections.get(address) === connection) this.#connections.delete(address);
      connection.destroy();
    };
    let timer = setTimeout(closeConnection, FIRST_FRAME_TIMEOUT_MS);
    let input = Buffer.alloc(0);
    connection.on("error", closeConnection).on("close", closeConnection);
    connection.on("data", (bytes) => {
      clearTimeout(timer);
      timer = setTimeout(closeConnection, IDLE_TIMEOUT_MS);
      input = Buffer.concat([input, bytes]);
      while (input.length >= FRAME_HEADER_SIZE) {
        const end = FRAME_HEADER_SIZE + input.readUInt16BE(0);
        if (end > input.length) break;
        this.#handleDatagram(address, true, input.subarray(FRAME_HEADER_SIZE, end));
        input = input.slice(end);
      }
    });
    this.#connections.set(address, connection);
    return connection;
  }
}
