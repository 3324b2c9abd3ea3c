// An edge process under whole streams and under joins.
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <ctime>

#include "load/browser_client.h"
#include "load/edge_player.h"
#include "load/join_clients.h"

namespace fogrelay::load {
namespace {

constexpr double browser_connection_rate = 300;  // bb1ba53 completes 400 a second.
constexpr double site_viewer_count = 3200;       // 16 Gbps, of which handshakes may use a share.
constexpr Duration join_warm_up_duration = 2s;

// An edge process that serves whole streams to --client-count players.
struct WholeStreamLoad {
  // Returns once every player is served.
  explicit WholeStreamLoad(const Options& options, WireMeter* wire_meter = nullptr,
                           double min_viewer_capacity = 0)
      : viewer_count(static_cast<double>(options.client_count)),
        cluster(options),
        pid(start_pinned_edge(cluster, options, std::max(viewer_count, min_viewer_capacity))) {
    const Duration ramp_duration = get_ramp_duration(
        options.client_count, options.uses_webrtc ? browser_connection_rate : connection_rate);
    players = create_udp_clients(
        {.client_count = options.client_count,
         .thread_count = options.client_thread_count,
         .has_receive_offload = options.has_receive_offload,
         .records_arrival_time = wire_meter != nullptr,
         .wire_meter = wire_meter},
        select_transport(options, [&](const ClientContext& context) {
          const PlayerPlan plan{spread_delay(ramp_duration, context.index, options.client_count),
                                all_data_stripes_mask};
          return std::make_unique<EdgePlayer>(cluster, context, progress, plan, storm_time);
        }));
    progress.start_time = posix::get_monotonic_time();
    players->start_threads();
    wait_until_served(progress, options.client_count, ramp_duration);
    std::this_thread::sleep_for(1s);
  }

  double viewer_count;
  TestCluster cluster;
  pid_t pid;
  Progress progress;
  const std::atomic<TimePoint> storm_time = infinite_future;
  std::unique_ptr<Poller> players;
};

// Clients of the type Joiner arrive at --join-rate, while --client-count players watch.
template <typename Joiner>
Json measure_joins(const Options& options) {
  WholeStreamLoad load(options, nullptr, site_viewer_count);
  const Duration duration = join_warm_up_duration + options.get_duration();
  const auto count = static_cast<std::size_t>(options.join_rate * to_seconds(duration));
  Progress progress;
  const auto joiners = create_udp_clients(
      {count, options.client_thread_count}, select_transport(options, [&](ClientContext context) {
        const SingleRequest request{progress, context.tally,
                                    spread_delay(duration, context.index, count)};
        context.index += options.client_count;  // It selects the account.
        return std::make_unique<Joiner>(load.cluster, context, request);
      }));
  progress.start_time = posix::get_monotonic_time();
  joiners->start_threads();
  std::this_thread::sleep_for(join_warm_up_duration);
  const TimePoint start_time = posix::get_monotonic_time();
  progress.window.set_interval(start_time, start_time + options.get_duration());
  const std::clock_t start_clock = std::clock();
  const Usage usage = measure_process(load.pid, load.progress.window, options.get_duration());
  const auto client_seconds = static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
  const Tally joins = joiners->stop_threads();
  const Tally viewers = load.players->stop_threads();

  const double rate = static_cast<double>(joins.request_count) / usage.seconds;
  Json result{{"cores", usage.core_count}, {"resident_mib", usage.peak_resident_mib}};
  if (options.client_count > 0) {
    result = describe_delivery(usage, viewers, load.viewer_count);
    result["late_count"] = viewers.late_count;
    result["delay_p99_ms"] = viewers.get_delay_ms(990);
  } else {
    result["answers_per_core_s"] = rate / usage.core_count;
  }
  result["load_generator_cores"] = client_seconds / usage.seconds;
  result["answers_per_s"] = rate;
  result["answer_p99_ms"] = joins.get_delay_ms(990);
  return result;
}

// Keeps the server's cores busy, which starves each thread of `pid` but the first.
void starve_send_threads(pid_t pid, std::size_t core_count, Duration duration) {
  for (const pid_t thread_id : list_thread_ids(pid)) {
    if (thread_id != pid) setpriority(PRIO_PROCESS, static_cast<id_t>(thread_id), 19);
  }
  const ServerCores cores(core_count);
  const TimePoint end_time = posix::get_monotonic_time() + duration;
  std::vector<std::jthread> threads;
  while (threads.size() < core_count) {
    threads.emplace_back([end_time] {
      while (posix::get_monotonic_time() < end_time) continue;
    });
  }
}

}  // namespace

Json run_edge_benchmark(const Options& options) {
  WholeStreamLoad load(options);
  const Usage usage = measure_process(load.pid, load.progress.window, options.get_duration());
  const Tally tally = load.players->stop_threads();
  Json result = describe_delivery(usage, tally, load.viewer_count);
  result["delay_p99_ms"] = tally.get_delay_ms(990);
  return result;
}

// ICE, DTLS, SCTP, one datagram each way, and the closing alert.
Json run_handshake_benchmark(const Options& options) {
  Options browser_options = options;
  browser_options.uses_webrtc = true;
  return measure_joins<ProbingClient>(browser_options);
}

Json run_kickoff_benchmark(const Options& options) { return measure_joins<JoiningPlayer>(options); }

// Pauses leave the edge a backlog, so it sends at its cap in between. Its send threads then fall
// behind for a moment, and catch up.
Json run_rate_cap_benchmark(const Options& options) {
  WireMeter wire_meter(posix::get_monotonic_time(), options.get_duration() + 90s);
  WholeStreamLoad load(options, &wire_meter);
  load.progress.window.set_interval(posix::get_monotonic_time(), infinite_future);
  Duration running_duration{};
  while (running_duration < options.get_duration()) {
    pause_process(load.pid, 500ms);
    const TimePoint resume_time = posix::get_monotonic_time();
    std::this_thread::sleep_for(200ms);
    starve_send_threads(load.pid, options.server_thread_count, 30ms);
    std::this_thread::sleep_for(1500ms);
    running_duration += posix::get_monotonic_time() - resume_time;
  }
  const Tally tally = load.players->stop_threads();
  const double cap = get_egress_cap(options, load.viewer_count).get_bytes_per_second();
  return {{"peak_burst_ms", (static_cast<double>(wire_meter.find_peak_size()) / cap - 1) * 1e3},
          {"cap_utilization",
           static_cast<double>(tally.wire_bytes) / cap / to_seconds(running_duration)},
          {"corrupt_count", tally.corrupt_count}};
}

}  // namespace fogrelay::load
