// The WebRTC connections to edges, schedulers and fog nodes. Only a page can create them. The worker
// sends datagrams on a data channel, and receives them as the RTP payloads of an audio track.
import { detectNatBehavior } from "./nat_probe.js";
import { findOpusPayloadType, formatAnswer } from "./session_description.js";

/** @import {NatProbeRequest, PeerRequest} from "./messages.js" */

// Chromium refuses a page's 501st connection, and counts closed ones until it collects them.
const MAX_UNCOLLECTED_COUNT = 100;
const MEMORY_PRESSURE_SIZE = 128 << 20;

let uncollectedCount = 0;
const closedConnections = new FinalizationRegistry(() => uncollectedCount--);

/** @param {RTCPeerConnection} connection */
function releaseConnection(connection) {
  connection.close();
  closedConnections.register(connection, undefined);
  // A large allocation starts a garbage collection. Its pages are never touched.
  if (++uncollectedCount > MAX_UNCOLLECTED_COUNT) new WeakRef(new ArrayBuffer(MEMORY_PRESSURE_SIZE));
}

async function findPayloadType(/** @type {RTCConfiguration} */ configuration) {
  const connection = new RTCPeerConnection(configuration);
  connection.addTransceiver("audio", { direction: "recvonly" });
  const offer = await connection.createOffer();
  releaseConnection(connection);
  return findOpusPayloadType(offer.sdp ?? "");
}

async function prepareParameters() {
  const algorithm = { name: "ECDSA", namedCurve: "P-256" };
  const certificates = [await RTCPeerConnection.generateCertificate(algorithm)];
  /** @type {RTCConfiguration} */
  const configuration = { bundlePolicy: "max-bundle", certificates };
  return { configuration, payloadType: await findPayloadType(configuration) };
}

/** In a browser without WebRTC every connection fails, and the player uses WebSockets. */
export class PeerConnections {
  #worker;
  #lastSetup = Promise.resolve();
  /** @type {{id: number, abort: () => void} | undefined} The setup that started last. */
  #currentSetup;
  #parameters = prepareParameters();
  /** @type {Map<number, RTCPeerConnection | null>} Null until its turn to be created. */
  #peers = new Map();

  /** @param {Worker} worker */
  constructor(worker) {
    this.#worker = worker;
    this.#parameters.catch((error) => console.warn(`fogrelay: WebRTC is unavailable: ${error}`));
  }

  /** @param {PeerRequest} request */
  openConnection(request) {
    this.#peers.set(request.id, null);
    // One at a time, because 20 at once would block the page for as long as a round trip or two.
    this.#lastSetup = this.#lastSetup.then(() => this.#runSetup(request)).catch(() => this.#reportFailure(request.id));
  }

  /** @param {NatProbeRequest} request */
  probeNat(request) {
    /** @type {RTCPeerConnection[]} */
    const connections = [];
    // The connections that are already queued carry the join, so they go first.
    this.#lastSetup
      .then(() => this.#parameters)
      .then(({ configuration }) => {
        const mappingConnection = new RTCPeerConnection(configuration);
        const filterConnection = new RTCPeerConnection(configuration);
        connections.push(mappingConnection, filterConnection);
        return detectNatBehavior(mappingConnection, filterConnection, request);
      })
      .then((behavior) => this.#worker.postMessage({ type: "natBehavior", ...behavior }))
      .catch(() => {}) // The module repeats a probe that has no result.
      .finally(() => connections.forEach(releaseConnection));
  }

  /** @param {number} id */
  closeConnection(id) {
    const connection = this.#peers.get(id);
    this.#peers.delete(id);
    if (connection) releaseConnection(connection);
    if (this.#currentSetup?.id === id) this.#currentSetup.abort();
  }

  closeConnections() {
    for (const id of this.#peers.keys()) this.closeConnection(id);
  }

  /**
   * Also resolves if the connection is closed, because its pending operations then never settle.
   * @param {PeerRequest} request
   * @returns {Promise<void>}
   */
  #runSetup(request) {
    return new Promise((resolve, reject) => {
      this.#currentSetup = { id: request.id, abort: resolve };
      this.#connectPeer(request).then(resolve, reject);
    });
  }

  /** @param {PeerRequest} request */
  async #connectPeer(request) {
    const { id } = request;
    const { configuration, payloadType } = await this.#parameters;
    if (!this.#peers.has(id)) return;
    const connection = new RTCPeerConnection(configuration);
    this.#peers.set(id, connection);
    const { receiver } = connection.addTransceiver("audio", { direction: "recvonly" });
    // The node takes its RTP payload type from the channel's id.
    const options = { negotiated: true, id: payloadType, ordered: false, maxRetransmits: 0 };
    const channel = connection.createDataChannel("", options);
    this.#worker.postMessage({ id, channel }, [channel]);
    receiver.transform = new RTCRtpScriptTransform(this.#worker, { id });
    connection.oniceconnectionstatechange = () => {
      if (connection.iceConnectionState === "connected") this.#worker.postMessage({ type: "iceSucceeded", id });
    };
    connection.onconnectionstatechange = () => {
      if (connection.connectionState === "failed") this.#reportFailure(id);
    };
    await connection.setLocalDescription();
    const sdp = formatAnswer(connection.localDescription?.sdp ?? "", request);
    await connection.setRemoteDescription({ type: "answer", sdp });
  }

  /** @param {number} id */
  #reportFailure(id) {
    if (this.#peers.has(id)) this.#worker.postMessage({ type: "failed", id });
  }
}
