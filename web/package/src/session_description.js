// The answer of a fogrelay node to an offer. It is the same for all nodes but for the address, so the
// page writes it without a signalling server. docs/protocol.md explains why that is safe.

/** @import {PeerRequest} from "./messages.js" */

const FINGERPRINT =
  "88:DC:8F:77:B2:7E:F0:C8:8B:77:EE:F9:0A:EB:6E:97:1C:25:5B:51:5A:75:70:97:F2:FE:39:18:E2:BA:FC:97";
const NODE_USERNAME = "fogr";
export const SITE_QUERY_USERNAME = "site";
const HOST_CANDIDATE_PRIORITY = 2130706431;

/** @param {string} offer */
export function findOpusPayloadType(offer) {
  const match = /^a=rtpmap:(\d+) opus\//im.exec(offer);
  if (!match) throw new Error("the offer has no Opus codec");
  return Number(match[1]);
}

/**
 * @param {string} address
 * @param {number} index
 */
export function formatCandidate(address, index) {
  const ipAndPort = address.replace(/^\[?(.*?)\]?:(\d+)$/, "$1 $2");
  return `candidate:${index + 1} 1 udp ${HOST_CANDIDATE_PRIORITY - 256 * index} ${ipAndPort} typ host`;
}

/** @param {string[]} addresses */
function formatCandidateLines(addresses) {
  return addresses.map((address, index) => `a=${formatCandidate(address, index)}`);
}

/** With this suffix of a node's username fragment, a node can send ICE checks to the browser. */
function formatPasswordSuffix(/** @type {string} */ offer) {
  return `+${/^a=ice-pwd:(\S+)/m.exec(offer)?.[1]}`;
}

/**
 * @param {string[]} mediaIds
 * @param {string} usernameFragment
 */
function formatSessionLines(mediaIds, usernameFragment) {
  return [
    "v=0",
    "o=- 0 0 IN IP4 0.0.0.0",
    "s=-",
    "t=0 0",
    `a=group:BUNDLE ${mediaIds.join(" ")}`,
    `a=fingerprint:sha-256 ${FINGERPRINT}`,
    `a=ice-ufrag:${usernameFragment}`,
    "a=ice-pwd:fogrelayfogrelayfogrelay",
  ];
}

/**
 * @param {string} mediaId
 * @param {"active" | "passive"} dtlsRole
 */
function formatDataLines(mediaId, dtlsRole) {
  return [
    "m=application 9 UDP/DTLS/SCTP webrtc-datachannel",
    "c=IN IP4 0.0.0.0",
    `a=mid:${mediaId}`,
    `a=setup:${dtlsRole}`,
    "a=sctp-port:5000",
  ];
}

/** @param {string} offer */
const listMediaIds = (offer) => [...offer.matchAll(/^a=mid:(\S+)/gm)].map((match) => match[1] ?? "");

/** An offer, or the answer to `offer`, that makes the browser the DTLS server, so that it starts no handshake. */
export function formatProbeDescription(/** @type {string} */ address, offer = "", username = NODE_USERNAME) {
  const [mediaId = "0"] = listMediaIds(offer);
  const usernameSuffix = offer && formatPasswordSuffix(offer);
  const lines = [...formatSessionLines([mediaId], username + usernameSuffix), ...formatDataLines(mediaId, "active")];
  return [...lines, ...formatCandidateLines([address]), ""].join("\r\n");
}

/**
 * @param {string} mediaId
 * @param {number} payloadType
 */
function formatAudioLines(mediaId, payloadType) {
  return [
    `m=audio 9 UDP/TLS/RTP/SAVPF ${payloadType}`,
    "c=IN IP4 0.0.0.0",
    `a=mid:${mediaId}`,
    "a=setup:passive",
    "a=sendonly",
    "a=rtcp-mux",
    `a=rtpmap:${payloadType} opus/48000/2`,
    "a=ssrc:1 cname:fogrelay",
  ];
}

/**
 * @param {string} offer Of a data channel, which an audio transceiver may precede.
 * @param {PeerRequest} request
 */
export function formatAnswer(offer, { addresses, introduction }) {
  const mediaIds = listMediaIds(offer);
  const [firstSection = [], secondSection = []] = mediaIds.map((id, index) =>
    index === mediaIds.length - 1 ? formatDataLines(id, "passive") : formatAudioLines(id, findOpusPayloadType(offer)),
  );
  return [
    ...formatSessionLines(mediaIds, NODE_USERNAME + (introduction && introduction + formatPasswordSuffix(offer))),
    "a=ice-lite",
    ...firstSection,
    // A browser checks candidates in turn, so the scheduler's check precedes the node's, and the node's punch leaves
    // before its NAT sees a packet of the page.
    ...formatCandidateLines([...addresses].reverse()),
    "a=end-of-candidates",
    ...secondSection,
    "",
  ].join("\r\n");
}
