// Classifies the browser's NAT and finds its site, with ICE checks alone. docs/protocol.md describes the exchanges.
import { formatCandidate, formatProbeDescription, SITE_QUERY_USERNAME } from "./session_description.js";

/** @import {NatProbeRequest, SiteQueryRequest} from "./messages.js" */

const POLL_INTERVAL_MS = 20;
// By then a browser has sent three checks, so one lost packet does not pass for a filter.
const MIN_FILTER_TEST_DURATION_MS = 400;

/** @param {number} delayMs */
function sleep(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/**
 * Returns the public ports that the server with `candidate` has reported for the connection's sockets.
 * @param {RTCPeerConnection} connection
 * @param {string} candidate
 * @param {AbortSignal} signal
 * @returns {Promise<number[]>}
 */
async function waitForPublicPorts(connection, candidate, signal) {
  const priority = Number(candidate.split(" ")[3]);
  for (; ; await sleep(POLL_INTERVAL_MS)) {
    signal.throwIfAborted();
    const report = await connection.getStats();
    const ports = [...report.values()]
      .filter((pair) => pair.state === "succeeded" && report.get(pair.remoteCandidateId)?.priority === priority)
      .map((pair) => report.get(pair.localCandidateId)?.port);
    if (ports.length > 0) return ports;
  }
}

/**
 * The browser answers, so it is the controlled agent, and checks every candidate.
 * @param {RTCPeerConnection} connection
 * @param {string} sdp
 */
async function answerOffer(connection, sdp) {
  await connection.setRemoteDescription({ type: "offer", sdp });
  await connection.setLocalDescription(await connection.createAnswer());
}

/**
 * Returns the port in which the scheduler has encoded the site. Rejects if the scheduler does not answer.
 * @param {RTCPeerConnection} connection A new one, which the caller closes.
 * @param {SiteQueryRequest} request
 */
export async function querySitePort(connection, { scheduler, timeoutMs }) {
  const signal = AbortSignal.timeout(timeoutMs);
  await answerOffer(connection, formatProbeDescription(scheduler, "", SITE_QUERY_USERNAME));
  const [port = 0] = await waitForPublicPorts(connection, formatCandidate(scheduler, 0), signal);
  return port;
}

/**
 * Firefox reports only its latest peer-reflexive candidate, so the second server is added after the first has answered.
 * @param {RTCPeerConnection} connection
 * @param {NatProbeRequest} request
 */
async function testMapping(connection, { edge, scheduler, timeoutMs }) {
  const signal = AbortSignal.timeout(timeoutMs);
  await answerOffer(connection, formatProbeDescription(edge));
  const edgePorts = await waitForPublicPorts(connection, formatCandidate(edge, 0), signal);
  const candidate = formatCandidate(scheduler, 1);
  await connection.addIceCandidate({ candidate, sdpMLineIndex: 0 });
  const schedulerPorts = await waitForPublicPorts(connection, candidate, signal);
  return !schedulerPorts.some((port) => edgePorts.includes(port));
}

/**
 * The scheduler answers each check of `connection` with one of its own, from another port.
 * @param {RTCPeerConnection} connection
 * @param {NatProbeRequest} request
 */
async function startFilterTest(connection, { scheduler }) {
  connection.createDataChannel("");
  await connection.setLocalDescription(await connection.createOffer());
  const sdp = formatProbeDescription(scheduler, connection.localDescription?.sdp);
  await connection.setRemoteDescription({ type: "answer", sdp });
}

/** @param {RTCPeerConnection} connection */
async function hasReflexivePeer(connection) {
  const entries = [...(await connection.getStats()).values()];
  return entries.some((entry) => entry.type === "remote-candidate" && entry.candidateType === "prflx");
}

/**
 * Rejects if a server does not answer. The caller closes the two new connections.
 * @param {RTCPeerConnection} mappingConnection
 * @param {RTCPeerConnection} filterConnection
 * @param {NatProbeRequest} request
 */
export async function detectNatBehavior(mappingConnection, filterConnection, request) {
  await startFilterTest(filterConnection, request);
  const filterTestEnd = sleep(MIN_FILTER_TEST_DURATION_MS);
  const hasDependentMapping = await testMapping(mappingConnection, request);
  if (!hasDependentMapping && !(await hasReflexivePeer(filterConnection))) await filterTestEnd;
  return { hasDependentMapping, filtersByPort: !(await hasReflexivePeer(filterConnection)) };
}
