// The dashboard's HTTP interface.

/**
 * Cluster totals at one moment.
 * @typedef {object} Sample
 * @property {number} time_s
 * @property {number} input_mbps
 * @property {boolean} above_declared_rate
 * @property {number} playing
 * @property {number} waiting
 * @property {number} starved
 * @property {number} delay_p99_ms
 * @property {number} skipped_chunks
 * @property {number} skips_per_s
 * @property {number} fog_share
 * @property {number} edge_sent_mbps
 * @property {number} egress_cap_mbps
 * @property {number} spare_egress_mbps
 * @property {number} reserve_needed_mbps
 * @property {number} fog_nodes
 * @property {number} demoted_nodes
 * @property {number} banned_nodes
 */

/**
 * @typedef {"ready" | "not ready" | "draining" | "drained" | "unreachable"} Health
 * @typedef {{id: number, health: Health, error: string}} Server
 * @typedef {Server & {active: boolean}} Origin
 * @typedef {Server & {admitted: number, sent_mbps: number, cap_mbps: number}} Edge
 * @typedef {Server & {fog_nodes: number, slots: number, needed_slots: number}} Scheduler
 * @typedef {{edge: Edge, scheduler: Scheduler}} Site
 * @typedef {{name: string, title: string, description: string, remaining_s: number}} DemoEvent
 */

/**
 * @typedef {object} Cluster
 * @property {Sample[]} samples Oldest first, and never empty.
 * @property {string[]} controls
 * @property {Origin[]} origins
 * @property {Site[]} sites
 * @property {string} video_url Empty if there is no video.
 * @property {DemoEvent[]} demo_events Empty outside the demo.
 */

const REQUEST_TIMEOUT_MS = 3000;

/**
 * @param {string} path
 * @param {"GET" | "POST"} method
 * @returns {Promise<Response>}
 */
async function sendRequest(path, method) {
  const response = await fetch(path, { method, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path} answered with HTTP ${response.status}`);
  return response;
}

/** @returns {Promise<Cluster>} */
export async function fetchCluster() {
  return (await sendRequest("/api/cluster", "GET")).json();
}

/**
 * @param {string} name
 * @returns {Promise<void>}
 */
export async function startDemoEvent(name) {
  await sendRequest(`/api/demo/${encodeURIComponent(name)}`, "POST");
}
