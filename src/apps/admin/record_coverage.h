// What an edge knows about the completeness of its own and other sites' records of viewers.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

namespace fogrelay::admin {

// Times are seconds since the Unix epoch.
struct RecordCoverage {
  // Of the first process that used the edge's state directory. Zero if that was of 0.4.0 or
  // earlier.
  std::int64_t start_time_s = 0;
  std::int64_t retention_s = 0;
  // The earliest admission, at any edge, of a player that this edge has served.
  std::optional<std::int64_t> first_viewer_time_s;
  std::vector<std::int64_t> power_loss_times_s;  // Some records after each are lost.
  // By site id: when the edge's site list gained or lost it.
  std::map<std::uint32_t, std::int64_t> added_site_times_s;
  std::map<std::uint32_t, std::int64_t> removed_site_times_s;
  // By stream, while its match has ended: when the edge learned that.
  std::map<std::string, std::int64_t> match_end_times_s;

  bool operator==(const RecordCoverage&) const = default;
};

// An origin's knowledge of the edges' first starts. Times are seconds since the Unix epoch.
struct EdgeStarts {
  std::int64_t witness_time_s = 0;  // Since when the origin's disk records the edges' disks.
  // By site id: when the first of them began, if that was after witness_time_s.
  std::map<std::uint32_t, std::int64_t> first_times_s;
};

inline constexpr std::int64_t max_power_loss_duration_s = 15;

void to_json(nlohmann::json& json, const RecordCoverage& coverage);
// Throws nlohmann::json::exception or std::invalid_argument.
void from_json(const nlohmann::json& json, RecordCoverage& coverage);
void to_json(nlohmann::json& json, const EdgeStarts& starts);
void from_json(const nlohmann::json& json, EdgeStarts& starts);  // It throws the same.

}  // namespace fogrelay::admin
