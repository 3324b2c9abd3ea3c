// What the active origin reports about each track, for `fogrelay status` and the operations page.
#pragma once

#include "apps/admin/server_status.h"

namespace fogrelay::admin {

struct TrackSummary {
  std::uint16_t id = 0;
  std::string name;  // Such as "main/720p".
  double input_kbps = 0;
  double declared_kbps = 0;
  double declared_buffer_kbit = 0;  // 0 if none is declared.
  double planning_kbps = 0;
  double required_kbps = 0;         // With the declared buffer.
  double required_buffer_kbit = 0;  // At the declared rate.
  bool exceeds_contract = false;
  bool exceeds_contract_so_far = false;  // In the first 30 s of its input.
  bool is_cmaf = false;
  bool is_stopped = false;
  bool is_misaligned = false;
  std::vector<std::string> browser_limits;
  std::string input_error;
  std::optional<double> viewer_count;  // At the edges that answer, if any does.
};

[[nodiscard]] std::vector<TrackSummary> summarize_tracks(const ServerStatus& origin_status);
// Adds the viewers that an edge reports.
void count_viewers(std::vector<TrackSummary>& tracks, const ServerStatus& status);
// Such as "needs 4200 kbps, or a buffer of 3000 kbit".
[[nodiscard]] std::string describe_requirement(const TrackSummary& track);
// The input, the contract, what the input needs, and the viewers.
[[nodiscard]] std::string describe_track(const TrackSummary& track);
void to_json(nlohmann::json& json, const TrackSummary& track);

}  // namespace fogrelay::admin
