// The matches, their encoders and the fleet, from the statuses of a cluster's servers.
#pragma once

#include "apps/admin/admin_client.h"

namespace fogrelay::admin {

struct MatchStatus {
  // The highest of the origins that answer. Without one, the median of the edges.
  std::uint32_t committed_serial = 0;
  std::uint32_t requested_serial = 0;   // The same, of the controls.
  std::vector<EncoderStatus> encoders;  // Of its first track, at the active origin if there is one.
  std::string preferred_encoder;        // Empty if no origin has one.

  [[nodiscard]] bool is_pending() const { return requested_serial > committed_serial; }
  [[nodiscard]] bool has_ended() const {
    return is_break({.serial = committed_serial}) && !is_pending();
  }
};

// Covers the servers that answered.
struct MatchSummary {
  std::map<std::string, MatchStatus> matches;  // By stream name.
  bool has_origin = false;  // Without one, only streams that have had a break are known.
  std::size_t edge_count = 0;
  std::size_t scheduler_count = 0;
  std::size_t idle_scheduler_count = 0;
  std::map<std::string, std::uint64_t> box_counts;  // By state.
  std::uint64_t fallback_box_count = 0;             // Their first schedulers may count them too.

  [[nodiscard]] bool have_all_ended() const {
    return !matches.empty() &&
           std::ranges::all_of(matches, [](const auto& entry) { return entry.second.has_ended(); });
  }
  [[nodiscard]] bool is_fleet_idle() const {
    return scheduler_count > 0 && idle_scheduler_count == scheduler_count;
  }
};

[[nodiscard]] MatchSummary summarize_matches(const std::vector<ServerReply>& replies);
// Such as "primary 192.0.2.7:5000, backup 192.0.2.8:5000 (no video)".
[[nodiscard]] std::string describe_encoders(const std::vector<EncoderStatus>& encoders);
// The lines of `fogrelay status`.
[[nodiscard]] std::string format_match_summary(const MatchSummary& summary);
// The members "matches" and "fleet" of `fogrelay status --json`.
void to_json(nlohmann::json& json, const MatchSummary& summary);

}  // namespace fogrelay::admin
