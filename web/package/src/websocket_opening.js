// Browsers delay a WebSocket by up to 60 s after earlier ones have failed (RFC 6455, section 7.2.3).
// After a failure, an HTTP request therefore tests the edge first.
import { createSocket } from "./websocket_relay.js";

// After this time a WebSocket is tried without the test, which a security policy may block.
const PROBING_DURATION_MS = 15000;
const PROBE_TIMEOUT_MS = 5000;

/** @type {Map<string, number>} By "HOST:PORT". */
const failureTimes = new Map();

/**
 * Resolves to false if a WebSocket to `host` would fail again.
 * @param {string} host
 */
export async function probeHost(host) {
  if (performance.now() - (failureTimes.get(host) ?? -Infinity) > PROBING_DURATION_MS) return true;
  const url = `${origin.startsWith("https:") ? "https" : "http"}://${host}/`;
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  return fetch(url, { mode: "no-cors", cache: "no-store", credentials: "omit", signal }).then(
    () => true,
    () => false,
  );
}

/** @param {string} host */
export function createWebSocket(host) {
  const socket = createSocket(`${origin.startsWith("https:") ? "wss" : "ws"}://${host}/`);
  failureTimes.set(host, performance.now());
  socket.addEventListener("open", () => failureTimes.delete(host));
  return socket;
}
