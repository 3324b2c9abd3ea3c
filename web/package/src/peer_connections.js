// The WebRTC connections to edges, schedulers and fog nodes. Only a page can create them. The worker
// sends datagrams on a data channel, and receives them as the RTP payloads of an audio track. An engine
// without RTCRtpScriptTransform also receives them on the data channel.
import { applyPrefix, discoverPrefix, isTranslatable } from "./nat64.js";
import { detectNatBehavior, querySitePort } from "./nat_probe.js";
import { findOpusPayloadType, formatAnswer } from "./session_description.js";
import { MAX_BUFFERED_SIZE } from "./websocket_relay.js";

/** @import {NatProbeRequest, PeerRequest, SiteQueryRequest} from "./messages.js" */

// Chromium refuses a page's 501st connection, and counts closed ones until it collects them.
const MAX_UNCOLLECTED_COUNT = 100;
const MEMORY_PRESSURE_SIZE = 128 << 20;
// It tells a node to send on the channel. A lower id is the payload type of Opus.
const RECEIVING_CHANNEL_ID = 128;
// A page looks for a NAT64 only while no peer answers, so it never delays a connection that works.
const NAT64_DISCOVERY_DELAY_MS = 1000;
const NAT64_DISCOVERY_INTERVAL_MS = 10000;

let uncollectedCount = 0;
// Chromium has it from version 84.
const closedConnections = globalThis.FinalizationRegistry && new FinalizationRegistry(() => uncollectedCount--);

/** @param {RTCPeerConnection} connection */
function releaseConnection(connection) {
  connection.close();
  if (!closedConnections) return;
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
  const usesRtp = "RTCRtpScriptTransform" in globalThis;
  return { configuration, usesRtp, channelId: usesRtp ? await findPayloadType(configuration) : RECEIVING_CHANNEL_ID };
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
  /** @type {Map<number, RTCDataChannel>} Those that the engine cannot transfer to the worker. */
  #relayedChannels = new Map();
  #nat64Prefix = "";
  #nextDiscoveryTime = 0;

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
        const edge = applyPrefix(request.edge, this.#nat64Prefix);
        const scheduler = applyPrefix(request.scheduler, this.#nat64Prefix);
        return detectNatBehavior(mappingConnection, filterConnection, { ...request, edge, scheduler });
      })
      .then((behavior) => this.#worker.postMessage({ type: "natBehavior", ...behavior }))
      .catch(() => {}) // The module repeats a probe that has no result.
      .finally(() => connections.forEach(releaseConnection));
  }

  /** @param {SiteQueryRequest} request */
  querySite(request) {
    this.#parameters
      .then(({ configuration }) => {
        const connection = new RTCPeerConnection(configuration);
        const scheduler = applyPrefix(request.scheduler, this.#nat64Prefix);
        return querySitePort(connection, { ...request, scheduler }).finally(() => releaseConnection(connection));
      })
      .then((port) => this.#worker.postMessage({ type: "sitePort", port }))
      .catch(() => {}); // The module then probes over a connection.
  }

  /** @param {number} id */
  closeConnection(id) {
    const connection = this.#peers.get(id);
    this.#peers.delete(id);
    this.#relayedChannels.delete(id);
    if (connection) releaseConnection(connection);
    if (this.#currentSetup?.id === id) this.#currentSetup.abort();
  }

  /** @param {{id: number, bytes: Uint8Array<ArrayBuffer>}} message */
  sendDatagram({ id, bytes }) {
    const channel = this.#relayedChannels.get(id);
    if (channel?.readyState === "open" && channel.bufferedAmount < MAX_BUFFERED_SIZE) channel.send(bytes);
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
    const { configuration, usesRtp, channelId } = await this.#parameters;
    if (!this.#peers.has(id)) return;
    const connection = new RTCPeerConnection(configuration);
    this.#peers.set(id, connection);
    const transceiver = usesRtp && connection.addTransceiver("audio", { direction: "recvonly" });
    const options = { negotiated: true, id: channelId, ordered: false, maxRetransmits: 0 };
    this.#passChannel(id, connection.createDataChannel("", options));
    if (transceiver) transceiver.receiver.transform = new RTCRtpScriptTransform(this.#worker, { id });
    connection.oniceconnectionstatechange = () => {
      if (connection.iceConnectionState === "connected") this.#worker.postMessage({ type: "iceSucceeded", id });
      // Chromium 69 has no connectionState.
      if (connection.iceConnectionState === "failed" && !connection.connectionState) this.#reportFailure(id);
    };
    connection.onconnectionstatechange = () => {
      if (connection.connectionState === "failed") this.#reportFailure(id);
    };
    await connection.setLocalDescription(await connection.createOffer());
    const addresses = request.addresses.map((address) => applyPrefix(address, this.#nat64Prefix));
    const sdp = formatAnswer(connection.localDescription?.sdp ?? "", { ...request, addresses });
    await connection.setRemoteDescription({ type: "answer", sdp });
    if (!request.addresses.some(isTranslatable)) return;
    // A browser that refuses a candidate with a host name keeps using WebSockets.
    setTimeout(() => this.#updateNat64Prefix(configuration).catch(() => {}), NAT64_DISCOVERY_DELAY_MS);
  }

  #areAllPeersSilent() {
    const states = [...this.#peers.values()].map((connection) => connection?.iceConnectionState);
    return states.length > 0 && !states.includes("connected") && !states.includes("completed");
  }

  /** @param {RTCConfiguration} configuration */
  async #updateNat64Prefix(configuration) {
    if (!this.#areAllPeersSilent() || performance.now() < this.#nextDiscoveryTime) return;
    this.#nextDiscoveryTime = performance.now() + NAT64_DISCOVERY_INTERVAL_MS;
    const connection = new RTCPeerConnection(configuration);
    try {
      const prefix = (await discoverPrefix(connection)) ?? this.#nat64Prefix;
      if (prefix === this.#nat64Prefix || !this.#areAllPeersSilent()) return;
      this.#nat64Prefix = prefix;
      for (const id of this.#peers.keys()) this.#reportFailure(id); // The module opens them again.
    } finally {
      releaseConnection(connection);
    }
  }

  /**
   * @param {number} id
   * @param {RTCDataChannel} channel
   */
  #passChannel(id, channel) {
    try {
      this.#worker.postMessage({ id, channel }, [channel]);
    } catch {
      // Chromium transfers a channel from version 130, and Firefox from 144.
      this.#relayedChannels.set(id, channel);
      channel.binaryType = "arraybuffer";
      channel.onopen = () => this.#worker.postMessage({ type: "opened", id });
      channel.onclose = () => this.#reportFailure(id);
      channel.onmessage = ({ data }) => this.#worker.postMessage({ id, datagram: data });
    }
  }

  /** @param {number} id */
  #reportFailure(id) {
    if (this.#peers.has(id)) this.#worker.postMessage({ type: "failed", id });
  }
}
