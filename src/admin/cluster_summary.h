// Totals over the statuses of a cluster's servers, for `fogrelay status` and the operations page.
#pragma once

#include "admin/admin_client.h"

namespace fogrelay {

enum class Health : std::uint8_t { ready, not_ready, draining, drained, unreachable };
[[nodiscard]] Health get_health(const ServerReply& reply);
[[nodiscard]] std::string_view get_health_name(Health health);
[[nodiscard]] double get_input_rate(const ServerStatus& origin_status);  // In bits per second.

// Covers the servers that answered. Rates are in bits per second.
struct ClusterSummary {
  double input_rate = 0;  // From the encoder to the active origin, in the last second.
  bool is_above_declared_rate = false;
  double playing_count = 0;  // Admitted and not starved.
  double waiting_count = 0;
  double starved_count = 0;
  double played_chunk_count = 0;  // These two count from each edge's start.
  double skipped_chunk_count = 0;
  double delay_p99_seconds = 0;  // At the worst edge.
  double fog_share = 0;          // Of the stripes that players receive.
  double egress_cap = 0;
  double reserve_needed = 0;  // To replace the configured fog loss.
  double spare_egress = 0;    // A draining edge takes no new load, so it has none.
  double fog_node_count = 0;
  double slot_count = 0;
  double needed_slot_count = 0;
  double demoted_node_count = 0;
  double banned_node_count = 0;
  // One line for each control in force, which also says if some servers lack it.
  std::vector<std::string> control_notes;
};

[[nodiscard]] ClusterSummary summarize_cluster(const std::vector<ServerReply>& replies);
void to_json(nlohmann::json& json, const ClusterSummary& summary);
// {"summary": {...}, "servers": [{"role", "id", "address", "health", "error" or a status}]}
[[nodiscard]] nlohmann::json describe_cluster(const std::vector<ServerReply>& replies);

}  // namespace fogrelay
