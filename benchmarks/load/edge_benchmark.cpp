// An edge process under whole streams, under joins, and under one site's feeds and orphans.
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <ctime>

#include "load/browser_client.h"
#include "load/join_clients.h"

namespace fogrelay::load {
namespace {

// The intervals of the real player and fog node.
constexpr Duration player_update_interval = 2s;
constexpr Duration feed_update_interval = 333ms;
constexpr Duration storm_duration = 2s;
constexpr double connection_rate = 4000;
constexpr double browser_connection_rate = 300;  // bb1ba53 completes 400 a second.
constexpr double site_browser_connection_rate = 1500;
constexpr double site_viewer_count = 3200;  // 16 Gbps, of which handshakes may use a share.
constexpr Duration join_warm_up_duration = 2s;
constexpr std::size_t players_per_fog_node = 10;

struct PlayerPlan {
  Duration start_delay{};
  StripeMask direct_mask = 0;
  // The player requests this stripe too, from `orphan_delay` after `storm_time`.
  StripeMask orphan_mask = 0;
  Duration orphan_delay{};
};

class EdgePlayer final : public ChannelPeer {
 public:
  EdgePlayer(const TestCluster& cluster, const ClientContext& context, Progress& progress,
             const PlayerPlan& plan, const std::atomic<TimePoint>& storm_time)
      : ChannelPeer(cluster, context, PeerRole::viewer, cluster.get_site().edge),
        progress_(progress),
        plan_(plan),
        storm_time_(storm_time),
        counter_(cluster.get_origin(), progress.window, context.tally) {}

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(update_time_.value_or(progress_.start_time.load() + plan_.start_delay),
                    get_orphan_time());
  }

  void handle_timeout(TimePoint now) override {
    if (now >= get_orphan_time()) plan_.direct_mask |= std::exchange(plan_.orphan_mask, 0);
    update_time_ = now + player_update_interval;
    send_message(
        now, PlayerUpdate{.send_time = now.time_since_epoch(),
                          .is_home = true,
                          .is_discovery_complete = true,
                          .fog_stripe_count = data_stripe_count - count_stripes(plan_.direct_mask),
                          .direct_mask = plan_.direct_mask,
                          .newest_key_id = newest_key_id_});
  }

 private:
  [[nodiscard]] TimePoint get_orphan_time() const {
    return plan_.orphan_mask == 0 ? infinite_future : storm_time_.load() + plan_.orphan_delay;
  }

  void handle_message(TimePoint now, const ControlMessage& message) override {
    const auto* status = std::get_if<EdgeStatus>(&message);
    if (status == nullptr) return;
    const bool was_waiting = std::exchange(is_waiting_, !status->is_admitted);
    if (is_waiting_) return;
    // The edge withdraws an admission from its queue unless the player confirms it.
    if (was_waiting) update_time_ = now;
    counter_.add_reference(status->latest_sequence);
    if (!status->keys.empty()) newest_key_id_ = status->keys.back().id;
    if (status->direct_mask == plan_.direct_mask && !std::exchange(is_served_, true)) {
      ++progress_.ready_count;
    }
  }

  void handle_other_packet(TimePoint now, ByteView datagram) override {
    const SourceChunk* chunk = counter_.count_packet(now, datagram, channel_.get_keys().tag_key);
    if (chunk != nullptr && progress_.window.contains_time(now)) {
      tally_.add_delay(now - chunk->publish_time.load());
    }
  }

  Progress& progress_;
  PlayerPlan plan_;
  const std::atomic<TimePoint>& storm_time_;
  StripeCounter counter_;
  std::optional<TimePoint> update_time_;
  std::uint32_t newest_key_id_ = 0;
  bool is_waiting_ = false;
  bool is_served_ = false;
};

// Feed delays by the phase in which the chunk was published. Each thread has its own.
struct FeedDelays {
  Tally before_storm;
  Tally after_storm;  // From its start.
};

class FeedReceiver final : public ChannelPeer {
 public:
  FeedReceiver(const TestCluster& cluster, const ClientContext& context, Progress& progress,
               Duration start_delay, const std::atomic<TimePoint>& storm_time, FeedDelays& delays)
      : ChannelPeer(cluster, context, PeerRole::fog, cluster.get_site().edge),
        progress_(progress),
        start_delay_(start_delay),
        storm_time_(storm_time),
        delays_(delays),
        counter_(cluster.get_origin(), progress.window, context.tally) {}

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return update_time_.value_or(progress_.start_time.load() + start_delay_);
  }

  void handle_timeout(TimePoint now) override {
    update_time_ = now + feed_update_interval;
    send_message(now, FeedUpdate{.send_time = now.time_since_epoch(),
                                 .stripe_indices = {static_cast<std::uint8_t>(id_)}});
  }

 private:
  void handle_message(TimePoint /*now*/, const ControlMessage& message) override {
    const auto* status = std::get_if<FeedStatus>(&message);
    if (status == nullptr || status->is_unavailable) return;
    counter_.add_reference(status->latest_sequence);
    if (!std::exchange(is_served_, true)) ++progress_.ready_count;
  }

  void handle_other_packet(TimePoint now, ByteView datagram) override {
    const SourceChunk* chunk = counter_.count_packet(now, datagram, channel_.get_keys().tag_key);
    if (chunk == nullptr) return;
    const TimePoint publish_time = chunk->publish_time;
    const TimePoint storm_time = storm_time_;
    if (publish_time < storm_time - storm_duration) return;
    (publish_time < storm_time ? delays_.before_storm : delays_.after_storm)
        .add_delay(now - publish_time);
  }

  Progress& progress_;
  Duration start_delay_;
  const std::atomic<TimePoint>& storm_time_;
  FeedDelays& delays_;
  StripeCounter counter_;
  std::optional<TimePoint> update_time_;
  bool is_served_ = false;
};

// Leaves room for headers and the admission reserves above `viewer_count` streams.
Bitrate get_egress_cap(const Options& options, double viewer_count) {
  return Bitrate::from_mbps(1.25 * options.stream_mbps * viewer_count + 20);
}

pid_t start_pinned_edge(TestCluster& cluster, const Options& options, double viewer_count) {
  const ServerCores cores(options.server_thread_count);
  return cluster.start_edge(get_egress_cap(options, viewer_count), options.server_thread_count);
}

Duration get_ramp_duration(std::size_t client_count, double rate = connection_rate) {
  return std::max<Duration>(2s, from_seconds(static_cast<double>(client_count) / rate));
}

void wait_until_served(const Progress& progress, std::size_t client_count, Duration ramp_duration) {
  try {
    wait_until("the edge serves every client", ramp_duration + 30s,
               [&] { return progress.ready_count == client_count; });
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}; it serves {} of {}", error.what(),
                                         progress.ready_count.load(), client_count));
  }
}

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
    result["delay_p99_ms"] = viewers.get_delay_ms(990);
  } else {
    result["answers_per_core_s"] = rate / usage.core_count;
  }
  result["load_generator_cores"] = client_seconds / usage.seconds;
  result["answers_per_s"] = rate;
  result["answer_p99_ms"] = joins.get_delay_ms(990);
  return result;
}

void pause_process(pid_t pid, Duration duration) {
  kill(pid, SIGSTOP);
  std::this_thread::sleep_for(duration);
  kill(pid, SIGCONT);
}

// Keeps the server's cores busy, which starves each thread of `pid` but the first.
void starve_send_threads(pid_t pid, std::size_t core_count, Duration duration) {
  for (const auto& task : std::filesystem::directory_iterator{fmt::format("/proc/{}/task", pid)}) {
    const pid_t thread_id = std::stoi(task.path().filename());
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

// 19 players in 20 have one direct stripe, and 18 in 20 then lose a fog stripe: 16 Gbps in all
// for 4,000 fog nodes. No player gets more than two datagrams at once, so GSO helps little.
Json run_site_benchmark(const Options& options) {
  const std::size_t player_count = options.fog_count * players_per_fog_node;
  const std::size_t stripe_count = options.fog_count + player_count * (19 + 18) / 20;
  const double viewer_count = static_cast<double>(stripe_count) / data_stripe_count;
  TestCluster cluster(options);
  // After the storm, admission no longer matters, but before it the reserve must fit.
  const pid_t pid = start_pinned_edge(cluster, options, 1.1 * viewer_count);
  Progress progress;
  std::atomic<TimePoint> storm_time = infinite_future;
  const Duration ramp_duration = get_ramp_duration(
      player_count, options.uses_webrtc ? site_browser_connection_rate : connection_rate);
  std::array<FeedDelays, 4> feed_delays;
  const auto feeds = create_udp_clients(
      {options.fog_count, feed_delays.size()}, [&](const ClientContext& context) {
        return std::make_unique<FeedReceiver>(
            cluster, context, progress,
            spread_delay(ramp_duration, context.index, options.fog_count), storm_time,
            feed_delays.at(context.index % feed_delays.size()));
      });
  const auto players = create_udp_clients(
      {player_count, options.client_thread_count, options.has_receive_offload},
      select_transport(options, [&](const ClientContext& context) {
        const std::size_t index = context.index;
        const PlayerPlan plan{.start_delay = spread_delay(ramp_duration, index, player_count),
                              .direct_mask = index % 20 == 0 ? 0 : 1U << index % 19,
                              .orphan_mask = index % 10 == 1 ? 0 : 1U << 19,
                              .orphan_delay = spread_delay(
                                  storm_duration, mix_bits(index) % player_count, player_count)};
        return std::make_unique<EdgePlayer>(cluster, context, progress, plan, storm_time);
      }));
  progress.start_time = posix::get_monotonic_time();
  feeds->start_threads();
  players->start_threads();
  wait_until_served(progress, options.fog_count + player_count, ramp_duration);
  storm_time = posix::get_monotonic_time() + storm_duration + 500ms;
  std::this_thread::sleep_for(2 * storm_duration + 700ms);
  const Usage usage = measure_process(pid, progress.window, options.get_duration());
  Tally tally = players->stop_threads();
  tally.add_tally(feeds->stop_threads());

  FeedDelays delays;
  for (const FeedDelays& part : feed_delays) {
    delays.before_storm.add_tally(part.before_storm);
    delays.after_storm.add_tally(part.after_storm);
  }
  Json result = describe_delivery(usage, tally, viewer_count);
  result["wire_gbps"] = static_cast<double>(tally.wire_bytes) * 8 / usage.seconds / 1e9;
  result["player_delay_p99_ms"] = tally.get_delay_ms(990);
  result["feed_delay_before_p99_ms"] = delays.before_storm.get_delay_ms(990);
  result["feed_delay_storm_p99_ms"] = delays.after_storm.get_delay_ms(990);
  return result;
}

}  // namespace fogrelay::load
