// An edge process under one site's feeds, direct stripes and repair requests, with enough CPU time
// and with half. journal/match-day-load.md derives match day's mix from a simulation.
#include <cmath>
#include <numeric>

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
constexpr Duration peak_duration = 2s;
constexpr std::size_t match_day_fed_track_count = 3;
// Repair requests per player and second.
constexpr double steady_repair_rate = 3;
constexpr double burst_repair_rate = 10;  // In a peak of the bitrate, and in a power cut.
constexpr double after_cut_repair_rate = 4.5;

// Without match day, 19 players in 20 have one direct stripe, and 18 in 20 then lose a fog stripe:
// 16 Gbps in all for 4,000 fog nodes. On match day, 20% have one and 35% lose one.
PlayerPlan create_stripe_plan(const Options& options, std::size_t index) {
  const StripeMask direct_mask = 1U << index % 19;
  const StripeMask orphan_mask = 1U << 19;
  if (!options.is_match_day) {
    return {.direct_mask = index % 20 == 0 ? 0 : direct_mask,
            .orphan_mask = index % 10 == 1 ? 0 : orphan_mask};
  }
  const std::uint64_t bits = mix_bits(index + (1ULL << 32));
  const std::uint64_t track_percent = bits / 10'000 % 100;
  return {.direct_mask = bits % 100 < 20 ? direct_mask : 0,
          .orphan_mask = bits / 100 % 100 < 35 ? orphan_mask : 0,
          .track_id = {static_cast<std::uint16_t>(track_percent < 61   ? 0
                                                  : track_percent < 98 ? 1
                                                                       : 2)}};
}

double divide_counts(std::uint64_t count, std::uint64_t total_count) {
  return static_cast<double>(count) / static_cast<double>(total_count);
}

Duration get_join_delay(const Options& options, std::size_t index, std::size_t player_count) {
  if (!options.uses_webrtc)
    return spread_delay(get_ramp_duration(player_count), index, player_count);
  const std::size_t surge_count = std::min(index, player_count * 2 / 3);
  return from_seconds(static_cast<double>(surge_count) / surge_join_rate +
                      static_cast<double>(index - surge_count) / late_join_rate);
}

struct Timeline {
  explicit Timeline(std::vector<LoadPhase> phases) : schedule(std::move(phases)) {}

  std::atomic<TimePoint> storm_time = infinite_future;
  Window shortage;  // Of CPU time.
  LoadSchedule schedule;
};

// Feed delays by the phase in which the chunk was published. Each thread has its own.
struct FeedDelays {
  Tally before_storm;
  Tally after_storm;  // From its start.
  Tally in_shortage;
  // Of the schedule. unqueued_delays_us ends when the kernel has received the stripe.
  std::vector<Tally> by_phase;
};

class FeedReceiver final : public ChannelPeer {
 public:
  FeedReceiver(const TestCluster& cluster, const ClientContext& context, Progress& progress,
               Duration start_delay, const Timeline& timeline, FeedDelays& delays,
               std::size_t track_count)
      : ChannelPeer(cluster, context, PeerRole::fog, cluster.get_site().edge),
        progress_(progress),
        start_delay_(start_delay),
        timeline_(timeline),
        delays_(delays),
        arrival_time_(context.arrival_time) {
    for (const TrackId id : list_track_ids(track_count))
      counters_.emplace_back(cluster.get_origin(), progress.window, context.tally, id);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return update_time_.value_or(progress_.start_time.load() + start_delay_);
  }

  void handle_timeout(TimePoint now) override {
    update_time_ = now + feed_update_interval;
    FeedUpdate update{.send_time = now.time_since_epoch(),
                      .stripe_indices = {static_cast<std::uint8_t>(id_)}};
    for (const TrackId id : list_track_ids(counters_.size())) {
      if (id != update.track_id) update.other_tracks.push_back({id});
    }
    send_message(now, update);
  }

 private:
  void handle_message(TimePoint /*now*/, const ControlMessage& message) override {
    const auto* status = std::get_if<FeedStatus>(&message);
    if (status == nullptr || status->is_unavailable) return;
    counters_[0].add_reference(status->latest_sequence);
    for (const TrackStatus& track : status->other_tracks) {
      if (track.track_id.value < counters_.size())
        counters_[track.track_id.value].add_reference(track.latest_sequence);
    }
    if (!std::exchange(is_served_, true)) ++progress_.ready_count;
  }

  void handle_other_packet(TimePoint now, ByteView datagram) override {
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    if (!packet || packet->header.session_id >= counters_.size()) return;
    const SourceChunk* chunk = counters_[packet->header.session_id].count_packet(
        now, datagram, channel_.get_keys().tag_key);
    if (chunk == nullptr) return;
    const TimePoint publish_time = chunk->publish_time;
    if (const auto index = timeline_.schedule.find_phase_index(publish_time)) {
      Tally& tally = delays_.by_phase[*index];
      tally.add_delay(now - publish_time);
      tally.unqueued_delays_us.add_value(std::max(arrival_time_ - publish_time, 0us).count());
    }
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
  const TimePoint& arrival_time_;
  std::vector<StripeCounter> counters_;  // By track id, which is also the session id.
  std::optional<TimePoint> update_time_;
  bool is_served_ = false;
};

// No player gets more than two direct stripes of a chunk.
class SiteLoad {
 public:
  // Returns once every client is served.
  SiteLoad(const Options& options, std::vector<LoadPhase> phases)
      : player_count_(options.fog_count * players_per_fog_node),
        feed_counts_(options.is_match_day ? match_day_fed_track_count : 1, options.fog_count),
        stripe_counts_(count_stripes_by_track(options)),
        timeline_(std::move(phases)),
        cluster_(options),
        pid_(start_pinned_edge(cluster_, options, get_egress_viewer_count(options))) {
    for (FeedDelays& delays : feed_delays_) delays.by_phase.resize(get_phases().size());
    const Duration ramp_duration = get_join_delay(options, player_count_, player_count_);
    create_clients(options, ramp_duration);
    progress_.start_time = posix::get_monotonic_time();
    feeds_->start_threads();
    players_->start_threads();
    wait_until_served(progress_, options.fog_count + player_count_, ramp_duration);
    fill_duration_ = posix::get_monotonic_time() - progress_.start_time.load();
  }

  // Players lose their fog stripes. Returns after that, at the start of the first phase.
  void run_storm() {
    timeline_.storm_time = posix::get_monotonic_time() + storm_duration + 500ms;
    timeline_.schedule.set_start_time(timeline_.storm_time.load() + storm_duration + 200ms);
    sleep_until_phase(0);
  }

  // Returns at the start of the first phase. The bitrate peaks in the phase `peak_index`, and the
  // storm begins with the phase `cut_index`.
  void start_match(std::size_t peak_index, std::size_t cut_index) {
    LoadSchedule& schedule = timeline_.schedule;
    schedule.set_start_time(posix::get_monotonic_time() + 1500ms);
    cluster_.get_origin().set_peak(schedule.get_start_time(peak_index),
                                   schedule.get_start_time(peak_index + 1));
    timeline_.storm_time = schedule.get_start_time(cut_index);
    sleep_until_phase(0);
  }

  [[nodiscard]] std::vector<Usage> measure_phases() {
    std::vector<Usage> usages;
    for (std::size_t index = 0; index < get_phases().size(); ++index) {
      const TimePoint end_time = timeline_.schedule.get_start_time(index + 1);
      usages.push_back(measure_usage(end_time - posix::get_monotonic_time()));
    }
    return usages;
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
    const Tally feed_tally = feeds_->stop_threads();
    timely_feed_stripes_ = feed_tally.timely_stripes;
    tally_.add_tally(feed_tally);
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

  // The figures of all phases together, and those of each phase, whose name is their prefix.
  [[nodiscard]] Json describe_phases(const std::vector<Usage>& usages) const {
    const LoadSchedule& schedule = timeline_.schedule;
    const TimePoint start_time = schedule.get_start_time();
    const TimePoint end_time = schedule.get_start_time(usages.size());
    Json phase_figures;
    double cpu_seconds = 0;
    double max_feed_delay_ms = 0;
    double max_answer_rate = 0;
    double min_answered_fraction = 1;
    for (std::size_t index = 0; index < usages.size(); ++index) {
      const LoadPhase& phase = get_phases()[index];
      const auto count_repairs = [&](const ChunkCounts& counts) {
        return sum_over_chunks(
            schedule.get_start_time(index) - repair_request_delay,
            schedule.get_start_time(index + 1) - repair_request_delay,
            [&](const SourceChunk& chunk) { return counts.get_count(chunk.index); });
      };
      const std::uint64_t request_count = count_repairs(tally_.requested_repairs);
      const std::uint64_t answer_count = count_repairs(tally_.timely_repairs);
      const double answered_fraction =
          request_count == 0 ? 1 : divide_counts(answer_count, request_count);
      const double seconds = to_seconds(phase.duration);
      Tally feeds;
      for (const FeedDelays& delays : feed_delays_) feeds.add_tally(delays.by_phase[index]);
      phase_figures[phase.name + "_requests_per_s"] = static_cast<double>(request_count) / seconds;
      phase_figures[phase.name + "_answered_fraction"] = answered_fraction;
      phase_figures[phase.name + "_feed_delay_p99_ms"] = feeds.get_delay_ms(990);
      phase_figures[phase.name + "_feed_delay_p50_ms"] = feeds.get_delay_ms(500);
      phase_figures[phase.name + "_unqueued_feed_delay_p99_ms"] =
          Tally{.delays_us = feeds.unqueued_delays_us}.get_delay_ms(990);
      phase_figures[phase.name + "_cores"] = usages[index].core_count;
      phase_figures[phase.name + "_role_thread_cores"] = usages[index].main_thread_core_count;
      phase_figures[phase.name + "_kernel_cores"] = usages[index].kernel_core_count;
      phase_figures[phase.name + "_client_cores"] = usages[index].client_core_count;
      const Tally repairs{.delays_us = tally_.repair_delays_us.at(index)};
      phase_figures[phase.name + "_repair_delay_p50_ms"] = repairs.get_delay_ms(500);
      phase_figures[phase.name + "_repair_delay_p99_ms"] = repairs.get_delay_ms(990);
      cpu_seconds += usages[index].core_count * seconds;
      max_feed_delay_ms = std::max(max_feed_delay_ms, feeds.get_delay_ms(990));
      max_answer_rate = std::max(max_answer_rate, static_cast<double>(answer_count) / seconds);
      min_answered_fraction = std::min(min_answered_fraction, answered_fraction);
    }
    const auto count_timely_feeds = [&](const SourceChunk& chunk) {
      return timely_feed_stripes_.get_count(chunk.index);
    };
    const auto count_feeds = [&](const SourceChunk& chunk) {
      return get_track_value(feed_counts_, chunk);
    };
    Json result{{"cores", cpu_seconds / to_seconds(end_time - start_time)},
                {"resident_mib", usages.back().peak_resident_mib},
                {"feed_delay_p99_ms", max_feed_delay_ms},
                {"answered_repair_fraction", min_answered_fraction},
                {"answered_repairs_per_s", max_answer_rate},
                {"feed_delivered_fraction",
                 divide_counts(sum_over_chunks(start_time, end_time, count_timely_feeds),
                               sum_over_chunks(start_time, end_time, count_feeds))},
                {"delivered_fraction",
                 get_timely_fraction(
                     std::max(start_time, timeline_.storm_time.load() + storm_duration), end_time)},
                {"fill_s", to_seconds(fill_duration_)},
                {"corrupt_count", tally_.corrupt_count}};
    result.update(phase_figures);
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
  using TrackCounts = std::vector<std::size_t>;  // By track id. Further tracks have none.

  static std::size_t get_track_value(const TrackCounts& counts, const SourceChunk& chunk) {
    return chunk.track_id.value < counts.size() ? counts[chunk.track_id.value] : 0;
  }

  [[nodiscard]] const std::vector<LoadPhase>& get_phases() const {
    return timeline_.schedule.get_phases();
  }

  void sleep_until_phase(std::size_t index) const {
    std::this_thread::sleep_for(timeline_.schedule.get_start_time(index) -
                                posix::get_monotonic_time());
  }

  // Of feeds and players, after the storm.
  [[nodiscard]] TrackCounts count_stripes_by_track(const Options& options) const {
    TrackCounts counts = feed_counts_;
    for (std::size_t index = 0; index < player_count_; ++index) {
      const PlayerPlan plan = create_stripe_plan(options, index);
      counts.at(plan.track_id.value) += count_stripes(plan.direct_mask | plan.orphan_mask);
    }
    return counts;
  }

  // The cap has room for the reserve before the storm, and for every repair, so that only CPU time
  // limits the edge. A player's stripe at the full rate is about 18 repairs a second.
  [[nodiscard]] double get_egress_viewer_count(const Options& options) const {
    double repair_rate = 0;
    for (const LoadPhase& phase : get_phases())
      repair_rate = std::max(repair_rate, phase.repair_rate);
    const double stripes_per_player = repair_rate / 18 + (options.is_match_day ? 1 : 0);
    return 1.1 * get_viewer_count() +
           stripes_per_player * static_cast<double>(player_count_) / data_stripe_count;
  }

  void create_clients(const Options& options, Duration ramp_duration) {
    feeds_ = create_udp_clients({.client_count = options.fog_count,
                                 .thread_count = feed_thread_count,
                                 .has_receive_offload = true,
                                 .max_socket_count = feed_thread_count * sockets_per_thread,
                                 .records_arrival_time = !get_phases().empty()},
                                [&](const ClientContext& context) {
                                  return std::make_unique<FeedReceiver>(
                                      cluster_, context, progress_,
                                      spread_delay(ramp_duration, context.index, options.fog_count),
                                      timeline_, feed_delays_.at(context.index % feed_thread_count),
                                      feed_counts_.size());
                                });
    players_ =
        create_udp_clients({player_count_, options.client_thread_count, options.has_receive_offload,
                            options.client_thread_count * sockets_per_thread},
                           select_transport(options, [&](const ClientContext& context) {
                             const std::size_t index = context.index;
                             PlayerPlan plan = create_stripe_plan(options, index);
                             plan.start_delay = get_join_delay(options, index, player_count_);
                             plan.orphan_delay = spread_delay(
                                 storm_duration, mix_bits(index) % player_count_, player_count_);
                             if (!get_phases().empty()) plan.repair_schedule = &timeline_.schedule;
                             return std::make_unique<EdgePlayer>(cluster_, context, progress_, plan,
                                                                 timeline_.storm_time);
                           }));
  }

  [[nodiscard]] double get_viewer_count() const {
    return static_cast<double>(std::reduce(stripe_counts_.begin(), stripe_counts_.end())) /
           data_stripe_count;
  }

  // The sum of get_count(chunk) over the chunks that were published in the interval.
  [[nodiscard]] std::uint64_t sum_over_chunks(
      TimePoint start_time, TimePoint end_time,
      const std::function<std::uint64_t(const SourceChunk&)>& get_count) const {
    std::uint64_t sum = 0;
    for (const SourceChunk& chunk : cluster_.get_origin().list_chunks()) {
      const TimePoint time = chunk.publish_time;
      if (time >= start_time && time < end_time) sum += get_count(chunk);
    }
    return sum;
  }

  // Of the stripes and repairs of the chunks that were published in the interval; NaN without any.
  // A player that has yet to lose its fog stripe expects one fewer, so the interval must follow
  // the storm.
  [[nodiscard]] double get_timely_fraction(TimePoint start_time, TimePoint end_time) const {
    const auto count_timely = [&](const SourceChunk& chunk) {
      return tally_.timely_stripes.get_count(chunk.index) +
             tally_.timely_repairs.get_count(chunk.index);
    };
    const auto count_expected = [&](const SourceChunk& chunk) {
      return get_track_value(stripe_counts_, chunk) +
             tally_.requested_repairs.get_count(chunk.index);
    };
    return divide_counts(sum_over_chunks(start_time, end_time, count_timely),
                         sum_over_chunks(start_time, end_time, count_expected));
  }

  [[nodiscard]] double get_feed_delay_ms(Tally FeedDelays::*phase) const {
    Tally total;
    for (const FeedDelays& delays : feed_delays_) total.add_tally(delays.*phase);
    return total.get_delay_ms(990);
  }

  std::size_t player_count_;
  TrackCounts feed_counts_;
  TrackCounts stripe_counts_;
  Timeline timeline_;
  TestCluster cluster_;
  pid_t pid_;
  Progress progress_;
  std::array<FeedDelays, feed_thread_count> feed_delays_;
  Duration fill_duration_{};
  TimePoint end_time_;
  Tally tally_;
  ChunkCounts timely_feed_stripes_;
  std::unique_ptr<Poller> feeds_;
  std::unique_ptr<Poller> players_;
};

Json run_match_day(const Options& options) {
  SiteLoad load(options, {{"steady", options.get_duration(), steady_repair_rate},
                          {"peak", peak_duration, burst_repair_rate},
                          {"after_peak", options.get_duration(), steady_repair_rate},
                          {"cut", storm_duration, burst_repair_rate},
                          {"after_cut", options.get_duration(), after_cut_repair_rate}});
  load.start_match(/*peak_index=*/1, /*cut_index=*/3);
  const std::vector<Usage> usages = load.measure_phases();
  load.stop_clients();
  return load.describe_phases(usages);
}

}  // namespace

Json run_site_benchmark(const Options& options) {
  if (options.is_match_day) return run_match_day(options);
  SiteLoad load(options, {});
  load.run_storm();
  const Usage usage = load.measure_usage(options.get_duration());
  load.stop_clients();
  return load.describe_storm(usage);
}

// After the storm, the rate of repair requests rises in steps.
Json run_requests_benchmark(const Options& options) {
  if (options.repair_rates.empty()) throw std::invalid_argument("`requests` needs --repair-rates");
  std::vector<LoadPhase> phases;
  for (const double rate : options.repair_rates)
    phases.push_back({fmt::format("step_{}", phases.size()), options.get_duration(), rate});
  SiteLoad load(options, std::move(phases));
  load.run_storm();
  const std::vector<Usage> usages = load.measure_phases();
  load.stop_clients();
  return load.describe_phases(usages);
}

// After the storm, the edge gets half of the CPU time that it has just used.
Json run_half_cpu_benchmark(const Options& options) {
  const Duration baseline_duration = 2s;
  const Duration duration = 2 * options.get_duration();
  const Duration recovery_duration = std::min(duration, recovery_timeout);
  std::vector<LoadPhase> phases;
  if (options.is_match_day)
    phases = {
        {"after_cut", baseline_duration + duration + recovery_duration, after_cut_repair_rate}};
  SiteLoad load(options, std::move(phases));
  load.run_storm();
  const Usage usage = load.measure_usage(baseline_duration);
  load.limit_cpu(usage.core_count / 2, duration);
  std::this_thread::sleep_for(recovery_duration);
  load.stop_clients();
  return load.describe_shortage(usage, duration);
}

}  // namespace fogrelay::load
