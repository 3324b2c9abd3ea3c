// On an IPv6-only network, IPv4 peers are reachable only below the NAT64's prefix. A page has no DNS, but Chromium
// resolves the host name of an ICE candidate, and reports the result in its statistics.
import { formatProbeDescription } from "./session_description.js";

// It has only A records, so an IPv6 address comes from DNS64 (RFC 7050). No server is at that address.
// Chromium ignores a candidate with a port below 1024.
const DISCOVERY_ADDRESS = "ipv4only.arpa:3478";
const DISCOVERY_TIMEOUT_MS = 2000;
const POLL_INTERVAL_MS = 50;
const IPV4_ADDRESS = /^(\d+)\.(\d+)\.(\d+)\.(\d+):(\d+)$/;
const PRIVATE_ADDRESS = /^(127|10|192\.168|172\.(1[6-9]|2\d|3[01]))\./;

/** @param {string} address "IP:PORT" */
export function isTranslatable(address) {
  return IPV4_ADDRESS.test(address) && !PRIVATE_ADDRESS.test(address);
}

/**
 * @param {string} address "IP:PORT"
 * @param {string} prefix From discoverPrefix.
 */
export function applyPrefix(address, prefix) {
  if (!prefix || !isTranslatable(address)) return address;
  const [a = 0, b = 0, c = 0, d = 0, port] = address.split(/[.:]/).map(Number);
  return `[${prefix}${(a * 256 + b).toString(16)}:${(c * 256 + d).toString(16)}]:${port}`;
}

/**
 * Returns the text of a /96 prefix, which two groups complete, "" if the network has none, or undefined if DNS does not
 * answer. The caller closes the new `connection`.
 * @param {RTCPeerConnection} connection
 */
export async function discoverPrefix(connection) {
  await connection.setRemoteDescription({ type: "offer", sdp: formatProbeDescription(DISCOVERY_ADDRESS) });
  await connection.setLocalDescription(await connection.createAnswer());
  for (let elapsedMs = 0; elapsedMs < DISCOVERY_TIMEOUT_MS; elapsedMs += POLL_INTERVAL_MS) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    const entry = [...(await connection.getStats()).values()].find(({ type }) => type === "remote-candidate");
    // The shorter prefixes of RFC 6052 leave the last group zero.
    if (entry) return /^(.*:)[\da-f]+:[1-9a-f][\da-f]*$/.exec(entry.address || entry.ip)?.[1] ?? "";
  }
  return undefined;
}
