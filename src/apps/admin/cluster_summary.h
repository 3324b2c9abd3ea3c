// Totals over the statuses of a cluster's servers, for `fogrelay status` and the operations page.
#pragma once

#include <set>

#include "apps/admin/admin_client.h"
#include "apps/admin/track_summary.h"

namespace fogrelay::admin {

enum class Health : std::uint8_t { ready, not_ready, draining, drained, unreachable };
[[nodiscard]] Health get_health(const ServerReply& reply);
[[nodiscard]] std::string_view get_health_name(Health health);
[[nodiscard]] double get_input_rate(const ServerStatus& origin_status);  // In bits per second.

// A value that is unknown if no server reports it.
using Figure = std::optional<double>;
inline constexpr double mbps_per_byte_rate = 8e-6;
[[nodiscard]] Figure find_metric(const ServerReply& reply, std::string_view name);
[[nodiscard]] Figure scale_figure(Figure figure, double factor);
void add_figure(Figure& sum, Figure term);                  // Ignores an unknown `term`.
[[nodiscard]] nlohmann::json encode_figure(Figure figure);  // Unknown is null.
// In seconds. Unknown if no player has recently reported a played chunk to this edge.
[[nodiscard]] Figure find_delay_p99(const ServerReply& reply);
// `kind` is "played" or "skipped". It counts across the edge's restarts.
[[nodiscard]] Figure find_chunk_count(const ServerReply& reply, std::string_view kind);
// The sum of a metric over an edge's viewer groups, or over those of one stream.
[[nodiscard]] double sum_viewer_metric(const ServerStatus& status, std::string_view name,
                                       std::optional<std::string_view> stream_name = {});
// The viewers that an edge serves: playing, starved or stalled. Unknown for any other reply.
[[nodiscard]] Figure count_served_viewers(const ServerReply& reply,
                                          std::optional<std::string_view> stream_name = {});
// False for the few viewers with a bad line that each large audience has. The threshold is that of
// the alert FogrelayViewersSkipChunks.
[[nodiscard]] bool is_widespread(double affected_count, double viewer_count);

enum class StreamState : std::uint8_t {
  live,
  unknown,  // The active origin may be one that does not answer.
  no_input,
  no_video,
  no_active_origin,
  no_current_edge,
};
[[nodiscard]] constexpr bool is_stream_stopped(StreamState state) {
  return state != StreamState::live && state != StreamState::unknown;
}

// Covers the servers that answered. Rates are in bits per second.
struct ClusterSummary {
  StreamState stream_state = StreamState::unknown;
  Figure input_rate;  // From the encoder to the active origin, in the last second.
  Figure declared_rate;
  bool is_above_declared_rate = false;
  std::vector<TrackSummary> tracks;  // Empty if no active origin answers.
  // A viewer is in at most one of these five.
  Figure playing_count;
  Figure waiting_count;
  Figure cdn_count;  // Outside the rollout, and with a CDN.
  Figure starved_count;
  Figure stalled_count;
  std::set<std::uint32_t> stalled_site_ids;  // Where more than a few viewers are stalled.
  Figure denied_count;        // At the edge with the most, because a client asks several.
  Figure played_chunk_count;  // These two count across the edges' restarts.
  Figure skipped_chunk_count;
  Figure delay_p99_seconds;  // At the worst edge.
  Figure fog_share;          // Of the stripes that players receive.
  Figure egress_cap;
  Figure reserve_needed;  // To replace the configured fog loss.
  Figure spare_egress;    // Of the edges that can take new load.
  Figure fog_node_count;
  Figure slot_count;
  Figure needed_slot_count;
  Figure demoted_node_count;
  Figure banned_node_count;
  // One line for each control in force, which also says if some servers lack it.
  std::vector<std::string> control_notes;
};

[[nodiscard]] ClusterSummary summarize_cluster(const std::vector<ServerReply>& replies);
void to_json(nlohmann::json& json, const ClusterSummary& summary);

}  // namespace fogrelay::admin
