#include "apps/admin/track_summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace fogrelay::admin {

std::vector<TrackSummary> summarize_tracks(const ServerStatus& origin_status) {
  std::vector<TrackSummary> summaries;
  for (const TrackStatus& track : origin_status.tracks) {
    const auto get_metric = [&](const std::string& name) {
      return get_metric_value(track.metrics, "origin_track_" + name);
    };
    const auto get_kilobits = [&](const std::string& name) {
      return std::round(get_metric(name) / bytes_per_kilobit);
    };
    summaries.push_back({.id = track.id,
                         .name = fmt::format("{}/{}", track.stream_name, track.rendition_name),
                         .input_kbps = get_kilobits("input_bytes_per_second"),
                         .declared_kbps = get_kilobits("declared_mean_bytes_per_second"),
                         .declared_buffer_kbit = get_kilobits("declared_buffer_bytes"),
                         .planning_kbps = get_kilobits("planning_bytes_per_second"),
                         .required_kbps = get_kilobits("required_bytes_per_second"),
                         .required_buffer_kbit = get_kilobits("required_buffer_bytes"),
                         .exceeds_contract = get_metric("input_rate_alarm") > 0,
                         .exceeds_contract_so_far = get_metric("input_early_rate_alarm") > 0,
                         .is_cmaf = get_metric("input_is_cmaf") > 0,
                         .is_stopped = get_metric("rendition_stopped") > 0,
                         .is_misaligned = get_metric("rendition_misaligned") > 0,
                         .browser_limits = track.browser_limits,
                         .input_error = track.input_error});
  }
  return summaries;
}

void count_viewers(std::vector<TrackSummary>& tracks, const ServerStatus& status) {
  if (status.name.role != Role::edge) return;
  for (TrackSummary& summary : tracks) {
    const auto track = std::ranges::find(status.tracks, summary.id, &TrackStatus::id);
    double player_count = 0;
    if (track != status.tracks.end()) {
      // An edge of 0.4.0 has only the second metric.
      const bool has_viewers = track->metrics.contains("edge_track_viewers");
      player_count = get_metric_value(track->metrics,
                                      has_viewers ? "edge_track_viewers" : "edge_track_players");
    }
    summary.viewer_count = summary.viewer_count.value_or(0) + player_count;
  }
}

std::string describe_requirement(const TrackSummary& track) {
  return fmt::format("needs {} kbps, or a buffer of {} kbit", track.required_kbps,
                     track.required_buffer_kbit);
}

std::string describe_track(const TrackSummary& track) {
  const std::string buffer = track.declared_buffer_kbit > 0
                                 ? fmt::format("a buffer of {} kbit", track.declared_buffer_kbit)
                                 : "no buffer";
  return fmt::format(
      "{} {}: now {} kbps; declared {} kbps and {}; planned for {} kbps; {}; {} viewers", track.id,
      track.name, track.input_kbps, track.declared_kbps, buffer, track.planning_kbps,
      track.required_kbps > 0 ? describe_requirement(track) : "not measured",
      track.viewer_count ? fmt::to_string(*track.viewer_count) : "-");
}

void to_json(nlohmann::json& json, const TrackSummary& track) {
  json = {{"id", track.id},
          {"name", track.name},
          {"viewers", std::llround(track.viewer_count.value_or(0))},
          {"input_kbps", track.input_kbps},
          {"declared_kbps", track.declared_kbps},
          {"declared_buffer_kbit", track.declared_buffer_kbit},
          {"planning_kbps", track.planning_kbps},
          {"required_kbps", track.required_kbps},
          {"required_buffer_kbit", track.required_buffer_kbit},
          {"above_declared_rate", track.exceeds_contract},
          {"stopped", track.is_stopped},
          {"misaligned", track.is_misaligned}};
}

}  // namespace fogrelay::admin
