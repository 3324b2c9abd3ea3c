// What one shard contributes to the report.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/bytes.h"

namespace fogrelay::harness {

// Values by name. Those of several shards add up.
using Totals = std::map<std::string, double, std::less<>>;
// By second since time 0, then by source: a role, or one server such as "edge-2".
using MetricSeries = std::map<std::int64_t, std::map<std::string, Totals>>;
// Sample counts by value.
using Histogram = std::map<std::int64_t, std::uint64_t>;

// What one thread did during a part of a sockets run, in real seconds.
struct RealTimes {
  double real_s = 0;
  double computing_s = 0;
  double socket_s = 0;
  double waiting_s = 0;
  double cpu_s = 0;
  double held_clock_s = 0;

  RealTimes& operator+=(const RealTimes& other);
};

struct ThreadTimes {
  std::uint32_t host_index = 0;
  std::size_t core_count = 0;  // Of the host.
  std::string name;
  std::size_t node_count = 0;
  std::vector<RealTimes> seconds;  // For each second of the scenario.
};

// By host, by thread in the host's order, and by second of the scenario: the real seconds for which
// the clock waited for that thread.
using ClockHolds = std::map<std::tuple<std::uint32_t, std::uint32_t, std::size_t>, double>;

// In ShardResult::counters. Sockets mode only: starts of players that use others' signature checks.
inline constexpr std::string_view shared_signature_checks_key = "players_sharing_signature_checks";

struct ShardResult {
  Bytes record;  // From check::Recorder::finish_record.
  std::uint64_t plan_fingerprint = 0;
  Totals counters;
  std::map<std::string, Histogram, std::less<>> histograms;
  MetricSeries metrics;
  MetricSeries server_samples;       // See is_server_load_metric.
  std::vector<ThreadTimes> threads;  // A host's first shard has those of the whole host.
  ClockHolds clock_holds;
  std::set<std::uint64_t> banned_node_ids;  // At any time of the run.
  std::set<std::uint64_t> demoted_node_ids;
};

[[nodiscard]] std::string get_result_file_name(std::uint32_t shard_index);
// Each throws an exception that names `path` if the file is inaccessible or malformed.
void write_shard_result(const std::filesystem::path& path, const ShardResult& result);
[[nodiscard]] ShardResult read_shard_result(const std::filesystem::path& path);

}  // namespace fogrelay::harness
