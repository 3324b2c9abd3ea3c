// The dashboard's HTTP interface.

/** @typedef {number | null} Figure Null if unknown. */

/**
 * Totals over the servers that answered one poll.
 * @typedef {object} Sample
 * @property {number} time_s On the dashboard's monotonic clock.
 * @property {"live" | "unknown" | "no_input" | "no_video" | "no_active_origin"
 *   | "no_current_edge"} stream
 * @property {Figure} input_mbps
 * @property {Figure} declared_mbps
 * @property {Figure} playing
 * @property {Figure} waiting
 * @property {Figure} on_cdn Outside the rollout.
 * @property {Figure} starved
 * @property {Figure} stalled
 * @property {Figure} denied
 * @property {Figure} delay_p99_ms
 * @property {Figure} skipped_chunks
 * @property {Figure} skips_per_s
 * @property {Figure} repairs_per_s
 * @property {Figure} fog_loss
 * @property {Figure} fog_share
 * @property {Figure} edge_sent_mbps
 * @property {Figure} egress_cap_mbps
 * @property {Figure} spare_egress_mbps
 * @property {Figure} reserve_needed_mbps
 * @property {Figure} fog_nodes
 * @property {number} lost_fog_nodes In the last 30 s. It is 0 unless that exceeds ordinary churn.
 * @property {Figure} demoted_nodes
 * @property {Figure} banned_nodes
 */

/**
 * @typedef {object} Server
 * @property {number} id
 * @property {string} address
 * @property {"ready" | "not ready" | "draining" | "drained" | "unreachable"} health
 * @property {string} error
 * @property {Figure} answer_time_s The time_s of the last poll that the server answered.
 */

/**
 * @typedef {Server & {active: boolean}} Origin
 * @typedef {Server & Record<"viewers" | "delay_p99_ms" | "skipped_chunks" | "repairs_per_s"
 *   | "sent_mbps" | "cap_mbps", Figure>} Edge
 * @typedef {Server & Record<"fog_nodes" | "fog_loss" | "slots" | "needed_slots", Figure>} Scheduler
 * @typedef {{edge: Edge, scheduler: Scheduler}} Site
 * @typedef {{name: string, title: string, description: string, remaining_s: number}} DemoEvent
 */

/**
 * See src/apps/admin/cluster_problems.h.
 * @typedef {object} Problem
 * @property {"critical" | "warning"} severity
 * @property {string} topic
 * @property {string} title
 * @property {string} detail
 * @property {number[]} sites
 * @property {Figure} viewers That it affects.
 */

/**
 * See src/apps/dashboard/match_history.h. Times are Unix times.
 * @typedef {object} Incident
 * @property {string} kind
 * @property {string} first_title
 * @property {"critical" | "warning"} severity
 * @property {number} start_time_s
 * @property {number} last_time_s
 * @property {Figure} end_time_s
 * @property {boolean} is_open
 * @property {number[]} sites In ascending order.
 * @property {Figure} viewers
 */

/**
 * @typedef {Pick<Sample, "time_s" | "playing" | "waiting" | "delay_p99_ms" | "edge_sent_mbps"
 *   | "egress_cap_mbps" | "fog_nodes" | "fog_share" | "demoted_nodes" | "fog_loss" | "repairs_per_s"
 *   | "skips_per_s">} ChartSample
 * @typedef {object} History Oldest first.
 * @property {ChartSample[]} samples The worst values of each 10 s. Their time_s is a Unix time.
 * @property {Incident[]} incidents
 */

/**
 * See src/apps/admin/track_summary.h.
 * @typedef {{id: number, name: string}
 *   & Record<"input_kbps" | "declared_kbps" | "declared_buffer_kbit" | "planning_kbps"
 *     | "required_kbps" | "required_buffer_kbit" | "viewers", number>
 *   & Record<"above_declared_rate" | "stopped" | "misaligned", boolean>} Track
 */

/**
 * @typedef {object} Cluster
 * @property {Sample[]} samples Oldest first, and never empty.
 * @property {number} wall_clock_offset_s Converts a time_s to Unix time.
 * @property {number} history_version Changes with the History.
 * @property {Problem[]} problems Critical ones first.
 * @property {string[]} controls
 * @property {string[]} incomplete Which sites' chunks the totals lack, and why.
 * @property {Track[]} tracks Empty if no active origin answers.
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
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(path, { method, signal }).catch((cause) => {
    throw new Error("Check that it is running. This page reconnects automatically.", { cause });
  });
  if (!response.ok) throw new Error(`${path} answered with HTTP ${response.status}`);
  return response;
}

/** @returns {Promise<Cluster>} */
export async function fetchCluster() {
  return (await sendRequest("/api/cluster", "GET")).json();
}

/** @returns {Promise<History>} */
export async function fetchHistory() {
  return (await sendRequest("/api/history", "GET")).json();
}

/**
 * Returns whether an HTTP server answers at `url`, which may have another origin.
 * @param {string} url
 * @returns {Promise<boolean>}
 */
export function probeUrl(url) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  return fetch(url, { mode: "no-cors", cache: "no-store", signal }).then(
    () => true,
    () => false,
  );
}

/**
 * @param {string} name
 * @returns {Promise<void>}
 */
export async function startDemoEvent(name) {
  await sendRequest(`/api/demo/${encodeURIComponent(name)}`, "POST");
}
