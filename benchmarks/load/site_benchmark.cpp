// An edge process under one site's feeds and direct stripes, with enough CPU time and with half.
#include <cmath>

#include "load/browser_client.h"
#include "load/edge_player.h"

namespace fogrelay::load {
namespace {

constexpr Duration feed_update_interval = 333ms;  // That of the real fog node.
constexpr Duration storm_duration = 2s;
// A kickoff: the first two thirds of the players join at the higher rate.
constexpr double surge_join_rate = 1500;
constexpr double late_join_rate = 750;
constexpr std::size_t players_per_fog_node = 10;
constexpr std::size_t feed_thread_count = 4;
constexpr std::size_t sockets_per_thread = 24;  // More would cost the clients more than the edge.
constexpr Duration throttle_period = 10ms;
constexpr Duration recovery_timeout = 6s;
constexpr double min_recovered_fraction = 0.99;

Duration get_join_delay(const Options& options, std::size_t index, std::size_t player_count) {
  if (!options.uses_webrtc)
    return spread_delay(get_ramp_duration(player_count), index, player_count);
  const std::size_t surge_count = std::min(index, player_count * 2 / 3);
  return from_seconds(static_cast<double>(surge_count) / surge_join_rate +
                      static_cast<double>(index - surge_count) / late_join_rate);
}

struct Timeline {
  std::atomic<TimePoint> storm_time = infinite_future;
  Window shortage;  // Of CPU time.
};

// Feed delays by the phase in which the chunk was published. Each thread has its own.
struct FeedDelays {
  Tally before_storm;
  Tally after_storm;  // From its start.
  Tally in_shortage;
};

class FeedReceiver final : public ChannelPeer {
 public:
  FeedReceiver(const TestCluster& cluster, const ClientContext& context, Progress& progress,
               Duration start_delay, const Timeline& timeline, FeedDelays& delays)
      : ChannelPeer(cluster, context, PeerRole::fog, cluster.get_site().edge),
        progress_(progress),
        start_delay_(start_delay),
        timeline_(timeline),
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
    const TimePoint storm_time = timeline_.storm_time;
    if (publish_time < storm_time - storm_duration) return;
    (timeline_.shortage.contains_time(publish_time) ? delays_.in_shortage
     : publish_time < storm_time                    ? delays_.before_storm
                                                    : delays_.after_storm)
        .add_delay(now - publish_time);
  }

  Progress& progress_;
  Duration start_delay_;
  const Timeline& timeline_;
  FeedDelays& delays_;
  StripeCounter counter_;
  std::optional<TimePoint> update_time_;
  bool is_served_ = false;
};

// 19 players in 20 have one direct stripe, and 18 in 20 then lose a fog stripe: 16 Gbps in all
// for 4,000 fog nodes. No player gets more than two datagrams of a chunk.
class SiteLoad {
 public:
  // Returns after the storm.
  explicit SiteLoad(const Options& options)
      : player_count_(options.fog_count * players_per_fog_node),
        stripe_count_(options.fog_count + player_count_ * (19 + 18) / 20),
        cluster_(options),
        // After the storm, admission no longer matters, but before it the reserve must fit.
        pid_(start_pinned_edge(cluster_, options, 1.1 * get_viewer_count())) {
    const Duration ramp_duration = get_join_delay(options, player_count_, player_count_);
    create_clients(options, ramp_duration);
    progress_.start_time = posix::get_monotonic_time();
    feeds_->start_threads();
    players_->start_threads();
    wait_until_served(progress_, options.fog_count + player_count_, ramp_duration);
    fill_duration_ = posix::get_monotonic_time() - progress_.start_time.load();
    timeline_.storm_time = posix::get_monotonic_time() + storm_duration + 500ms;
    std::this_thread::sleep_for(2 * storm_duration + 700ms);
  }

  [[nodiscard]] Usage measure_usage(Duration duration) {
    return measure_process(pid_, progress_.window, duration);
  }

  // Limits the edge to `core_count`: whole cores by affinity, and a fraction by short pauses.
  void limit_cpu(double core_count, Duration duration) {
    const double whole_count = std::ceil(core_count);
    const CoreRestriction restriction(pid_, static_cast<std::size_t>(whole_count));
    const Duration running_duration = scale_duration(throttle_period, core_count / whole_count);
    TimePoint time = posix::get_monotonic_time();
    timeline_.shortage.set_interval(time, time + duration);
    // The schedule is absolute, so that late wake-ups do not change the share.
    for (; timeline_.shortage.contains_time(time); time += throttle_period) {
      std::this_thread::sleep_for(time + running_duration - posix::get_monotonic_time());
      pause_process(pid_, time + throttle_period - posix::get_monotonic_time());
    }
  }

  // Waits until the stripes so far have arrived or expired.
  void stop_clients() {
    end_time_ = posix::get_monotonic_time();
    std::this_thread::sleep_for(Settings{}.playout_deadline);
    tally_ = players_->stop_threads();
    tally_.add_tally(feeds_->stop_threads());
  }

  [[nodiscard]] Json describe_storm(const Usage& usage) const {
    Json result = describe_delivery(usage, tally_, get_viewer_count());
    // Counting by arrival would depend on how the delay changes between the window's ends.
    result["delivered_fraction"] = get_timely_fraction(progress_.window.get_start(), end_time_);
    result["wire_gbps"] = static_cast<double>(tally_.wire_bytes) * 8 / usage.seconds / 1e9;
    result["fill_s"] = to_seconds(fill_duration_);
    result["answer_p99_ms"] = Tally{.delays_us = tally_.answer_delays_us}.get_delay_ms(990);
    result["late_count"] = tally_.late_count;
    result["player_delay_p99_ms"] = tally_.get_delay_ms(990);
    result["feed_delay_before_p99_ms"] = get_feed_delay_ms(&FeedDelays::before_storm);
    result["feed_delay_storm_p99_ms"] = get_feed_delay_ms(&FeedDelays::after_storm);
    return result;
  }

  [[nodiscard]] Json describe_shortage(const Usage& usage, Duration duration) const {
    const TimePoint start_time = timeline_.shortage.get_start();
    const TimePoint end_time = start_time + duration;
    TimePoint recovery_time = end_time;
    for (const SourceChunk& chunk : cluster_.get_origin().list_chunks()) {
      const TimePoint time = chunk.publish_time;
      if (time < end_time_ && get_timely_fraction(time, time + 1us) < min_recovered_fraction)
        recovery_time = std::max(recovery_time, time);
    }
    // Later chunks could still be sent in time with the restored CPU time.
    const TimePoint last_time = std::max(start_time + 1s, end_time - Settings{}.playout_deadline);
    return {{"cores_before", usage.core_count},
            {"shortage_delivered_fraction", get_timely_fraction(start_time, last_time)},
            {"feed_delay_p99_ms", get_feed_delay_ms(&FeedDelays::in_shortage)},
            {"recovery_s", to_seconds(recovery_time - end_time)},
            {"corrupt_count", tally_.corrupt_count}};
  }

 private:
  void create_clients(const Options& options, Duration ramp_duration) {
    feeds_ = create_udp_clients(
        {options.fog_count, feed_thread_count, true, feed_thread_count * sockets_per_thread},
        [&](const ClientContext& context) {
          return std::make_unique<FeedReceiver>(
              cluster_, context, progress_,
              spread_delay(ramp_duration, context.index, options.fog_count), timeline_,
              feed_delays_.at(context.index % feed_thread_count));
        });
    players_ = create_udp_clients(
        {player_count_, options.client_thread_count, options.has_receive_offload,
         options.client_thread_count * sockets_per_thread},
        select_transport(options, [&](const ClientContext& context) {
          const std::size_t index = context.index;
          const PlayerPlan plan{
              .start_delay = get_join_delay(options, index, player_count_),
              .direct_mask = index % 20 == 0 ? 0 : 1U << index % 19,
              .orphan_mask = index % 10 == 1 ? 0 : 1U << 19,
              .orphan_delay =
                  spread_delay(storm_duration, mix_bits(index) % player_count_, player_count_)};
          return std::make_unique<EdgePlayer>(cluster_, context, progress_, plan,
                                              timeline_.storm_time);
        }));
  }

  [[nodiscard]] double get_viewer_count() const {
    return static_cast<double>(stripe_count_) / data_stripe_count;
  }

  // Of the stripes that were published in the interval, which must hold a chunk. A player that has
  // yet to lose its fog stripe expects one fewer, so the interval must follow the storm.
  [[nodiscard]] double get_timely_fraction(TimePoint start_time, TimePoint end_time) const {
    const std::span<const SourceChunk> chunks = cluster_.get_origin().list_chunks();
    std::uint64_t timely_count = 0;
    std::uint64_t expected_count = 0;
    for (std::size_t index = 0; index < chunks.size(); ++index) {
      const TimePoint time = chunks[index].publish_time;
      if (time < start_time || time >= end_time) continue;
      expected_count += stripe_count_;
      if (index < tally_.timely_counts.size()) timely_count += tally_.timely_counts[index];
    }
    return static_cast<double>(timely_count) / static_cast<double>(expected_count);
  }

  [[nodiscard]] double get_feed_delay_ms(Tally FeedDelays::*phase) const {
    Tally total;
    for (const FeedDelays& delays : feed_delays_) total.add_tally(delays.*phase);
    return total.get_delay_ms(990);
  }

  std::size_t player_count_;
  std::size_t stripe_count_;
  TestCluster cluster_;
  pid_t pid_;
  Progress progress_;
  Timeline timeline_;
  std::array<FeedDelays, feed_thread_count> feed_delays_;
  Duration fill_duration_{};
  TimePoint end_time_;
  Tally tally_;
  std::unique_ptr<Poller> feeds_;
  std::unique_ptr<Poller> players_;
};

}  // namespace

Json run_site_benchmark(const Options& options) {
  SiteLoad load(options);
  const Usage usage = load.measure_usage(options.get_duration());
  load.stop_clients();
  return load.describe_storm(usage);
}

// After the storm, the edge gets half of the CPU time that it has just used.
Json run_half_cpu_benchmark(const Options& options) {
  SiteLoad load(options);
  const Usage usage = load.measure_usage(2s);
  const Duration duration = 2 * options.get_duration();
  load.limit_cpu(usage.core_count / 2, duration);
  std::this_thread::sleep_for(std::min(duration, recovery_timeout));
  load.stop_clients();
  return load.describe_shortage(usage, duration);
}

}  // namespace fogrelay::load
