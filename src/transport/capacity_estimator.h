// Finds the rate that a node delivers now, whether its link, its CPU or its host is the limit.
#pragma once

#include <deque>
#include <vector>

#include "transport/host_meter.h"
#include "transport/queue_detector.h"
#include "transport/rate_trial.h"

namespace fogrelay::inline transport {

enum class LinkKind : std::uint8_t {
  // An edge's link. The node keeps a short queue standing on a reduced link. That measures the link
  // continuously, so the estimate recovers within seconds.
  dedicated,
  // A home's link, on which the household comes first. The node keeps the queue empty, and tries
  // higher rates only briefly or slowly.
  shared,
};

// Where data waits, the rate at which it leaves is the capacity. Probes show a queue on the link,
// and HostMeter shows one in the node. A delay that is no queue changes nothing, and neither does a
// single pause. See journal/delivered-capacity.md.
class CapacityEstimator {
 public:
  CapacityEstimator(Bitrate cap, LinkKind kind, TimePoint now);

  void set_cap(Bitrate cap);
  // Call before anything is sent at `now`. `sent_byte_count` is cumulative. `has_backlog`: data has
  // been waiting for the pacer since the previous call.
  void record_progress(TimePoint now, std::uint64_t sent_byte_count, bool has_backlog);
  // Call when the driver reports a pause.
  void record_pause(TimePoint now) { host_.record_pause(now); }
  // Consecutive samples should come from different paths, if there are several.
  void add_sample(std::uint32_t path_id, DelaySample sample);
  // Call about as often as samples arrive, which must be several times a second.
  void update_estimate();
  // Call if another path shows no queue. The next sample then cannot lower the estimate.
  void discard_samples() { measurements_.clear(); }
  // `is_full`: the load takes nearly all of the capacity. Only then is a shared link worth a trial.
  void set_full(bool is_full) { is_full_ = is_full; }
  // What the node's clients would take at the stream's planning rate. While the node sends far
  // less, as in a break, the absence of a queue says nothing about a link that was found to be
  // slow.
  void set_planned_load(Bitrate rate) { planned_load_ = rate.get_bytes_per_second(); }

  // The load to plan for. It is at most the cap.
  [[nodiscard]] Bitrate get_capacity() const;
  // The rate at which to send. It is below the capacity while a long queue on the link drains, and
  // otherwise above a reduced capacity, so that the node's own backlog drains too.
  [[nodiscard]] Bitrate get_pacing_limit() const;
  // True while most recent probes queue.
  [[nodiscard]] bool is_congested() const { return queue_delay_ > get_delay_threshold(); }
  // True while the link or the host limits what the node sends.
  [[nodiscard]] bool is_saturated() const { return is_congested() || host_.is_saturated(); }
  // True if the newest `sample_count` probes were delayed. It precedes is_congested.
  [[nodiscard]] bool are_probes_delayed(std::size_t sample_count) const;
  [[nodiscard]] bool is_link_below_cap() const { return link_rate_ < get_max_link_rate(); }
  // True if the link is below the cap, or the newest probes are delayed or unanswered.
  [[nodiscard]] bool needs_frequent_samples() const;
  // A longer delay cannot come from the node's own bursts on a link as fast as the cap.
  [[nodiscard]] Duration get_delay_threshold() const;
  // While it is true, the node must send no data.
  [[nodiscard]] bool is_paused() const {
    return detector_.get_round_time() || (trial_ && trial_->is_paused());
  }
  // When start_probe_round is due.
  [[nodiscard]] TimePoint get_round_time() const;
  // Returns true if all paths are to be probed now. It may change is_paused and get_pacing_limit.
  [[nodiscard]] bool start_probe_round();

 private:
  struct Measurement : DelaySample {
    double delivery_rate = 0;
  };
  struct LoadSample {
    TimePoint time;
    std::uint64_t sent_byte_count = 0;
    double link_rate = 0;
  };

  void track_growth(Duration delay);
  [[nodiscard]] bool has_deep_queue() const;
  void update_quiet_state();
  // Raises the estimate without a measurement.
  void raise_link_rate(double increase);
  [[nodiscard]] double get_utilization() const;
  [[nodiscard]] double get_min_link_rate() const;
  [[nodiscard]] double get_max_link_rate() const { return cap_ / get_utilization(); }
  [[nodiscard]] Duration measure_queue_delay() const;
  [[nodiscard]] double measure_delivery_rate() const;
  void handle_test_result(bool is_queue);
  // Returns false, and starts a test, unless `delay` is known to be a queue.
  [[nodiscard]] bool confirm_queue(Duration delay, Duration previous_delay);
  void track_response(double previous_rate);
  void update_dedicated_link(double elapsed_seconds);
  void update_shared_link(double elapsed_seconds);
  void lower_shared_link(double delivery_rate);
  void postpone_trials();
  void run_trials();

  bool is_shared_;
  double cap_;  // Rates are in bytes per second.
  double link_rate_ = get_max_link_rate();
  double pacing_rate_ = cap_;
  HostMeter host_;
  DeliveryMeter meter_;
  QueueDetector detector_{is_shared_};
  std::vector<Measurement> measurements_;  // The newest ones, by send_time.
  std::uint64_t sent_byte_count_ = 0;
  TimePoint now_;
  TimePoint update_time_ = now_;
  Duration standing_delay_{};  // Of the newest samples.
  Duration queue_delay_{};     // The same if it is confirmed or short, and otherwise zero.
  TimePoint queue_time_ = infinite_past;  // When a queue may last have stood.
  double planned_load_ = 0;
  std::deque<LoadSample> load_samples_;
  std::optional<double> quiet_link_rate_;  // While the stream is quiet: the link rate before that.

  // A delay counts as a queue until confirmation_end_time_, but needs a new test if it has not
  // responded by retest_time_. If it fails that test, the link rate returns to verified_rate_.
  TimePoint confirmation_end_time_ = infinite_past;
  TimePoint result_time_ = infinite_past;  // Of the last test.
  double confirmed_rate_ = 0;              // The delivery rate at result_time_.
  TimePoint retest_time_;
  Duration min_delay_{};  // These two are since the delay last responded.
  Duration max_delay_{};
  std::optional<double> verified_rate_;
  TimePoint refutation_time_ = infinite_past;  // Of the last test that found no queue.

  // These are for a shared link.
  Duration newest_delay_{};
  // The delivery rate of the probes that started the last test, if their delay was short.
  std::optional<double> short_queue_rate_;
  Duration gradual_delay_{};  // The part of newest_delay_ that has built up in small steps.
  bool is_full_ = false;
  std::optional<RateTrial> trial_;
  bool is_trial_preliminary_ = false;
  TimePoint idle_time_;   // When the node last had no backlog.
  TimePoint trial_time_;  // No trial starts earlier.
  double plateau_rate_ = 0;
  double plateau_seconds_ = 0;  // That the estimate still has to spend at plateau_rate_.
  TimePoint first_decrease_time_ = infinite_past;  // From the cap.
  TimePoint decrease_time_ = infinite_past;
};

}  // namespace fogrelay::inline transport
