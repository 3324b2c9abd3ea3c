// Everything about a run that is known before it starts. It is immutable, and the same in every
// thread, process and host.
#pragma once

#include <filesystem>
#include <string>

#include "testing/checker/run_description.h"
#include "testing/harness/world/frame_schedule.h"
#include "testing/harness/world/schedule.h"
#include "wire/cluster.h"

namespace fogrelay::harness {

enum class RunMode : std::uint8_t { sim, sockets };

struct RunOptions {
  RunMode mode = RunMode::sim;
  std::optional<std::uint64_t> seed;  // Replaces the scenario's.
  double scale = 1;
  double bitrate_scale = 1;
  double time_dilation = 1;  // RunMode::sockets: real seconds for each second of the scenario.
  // False: the stream is a few bytes per second at an unchanged declared rate, and each player is a
  // JoinProbe. It measures the control plane at sizes whose data plane no test cluster can carry.
  bool has_payloads = true;
  std::vector<std::string> setting_assignments;  // KEY=VALUE.
  // From the launch to time 0. The run is invalid if a server is not ready by then.
  Duration warm_up = 8s;
  std::uint32_t thread_count = 0;  // Per host. 0 selects a count from the load and the cores.
  std::filesystem::path trace_directory;  // Empty: no trace.
  bool collects_metrics = false;
  bool shows_progress = false;
};

class RunPlan {
 public:
  // `scenario` is not scaled yet. Throws std::invalid_argument if an option is invalid.
  RunPlan(scenario::Scenario scenario, RunOptions run_options);
  RunPlan(const RunPlan&) = delete;
  RunPlan& operator=(const RunPlan&) = delete;

  [[nodiscard]] const scenario::Scenario& get_scenario() const { return world.get_scenario(); }
  [[nodiscard]] TimePoint get_end_time() const { return to_harness_time(description.duration); }
  [[nodiscard]] checker::RunTime to_run_time(TimePoint time) const {
    return time.time_since_epoch() - options.warm_up;
  }
  [[nodiscard]] TimePoint to_harness_time(checker::RunTime time) const {
    return TimePoint{time + options.warm_up};
  }
  // The end of the outage that a begin_event action starts.
  [[nodiscard]] checker::RunTime get_event_end(const Action& action) const;
  // The content of the origins' key files at `time`. All servers read each step of a rotation at
  // once.
  [[nodiscard]] const KeyRing& get_origin_keys(checker::RunTime time) const {
    return std::prev(key_rings.upper_bound(time))->second;
  }

  const RunOptions options;
  const World world;
  const std::vector<Action> actions;
  const FrameSchedule frames;
  const Duration stream_buffer;  // See compute_stream_buffer.
  // Test keys: they derive from the scenario's seed.
  const Key256 cluster_secret;
  const Key256 signing_seed;
  const std::map<checker::RunTime, KeyRing> key_rings;  // By the time from which each is in use.
  const std::shared_ptr<const ClusterInfo> cluster;
  const std::shared_ptr<const PrefixTable> prefix_table;
  const checker::RunDescription description;
  // Differs between runs with other nodes, actions, settings or streams.
  const std::uint64_t fingerprint;
};

// The outages that the checker must know of for a begin_event action; none for other faults.
[[nodiscard]] std::vector<checker::Outage> get_outages(const RunPlan& plan, const Action& action);

}  // namespace fogrelay::harness
