// Tells a queue that a sender's own data passes from paths that have merely become longer.
#pragma once

#include <map>
#include <optional>

#include "transport/delivery_meter.h"

namespace fogrelay::inline transport {

// The sender probes all paths, pauses its data, and probes them again. A queue has changed by then,
// and the pause has cost no throughput. An unchanged delay is one that sending less would not
// reduce. Paths differ in their delay, so each is compared with itself, and the majority decides.
// See journal/delay-spikes.md.
class QueueDetector {
 public:
  // `is_link_shared`: other senders can make the queue grow during a pause.
  explicit QueueDetector(bool is_link_shared) : is_link_shared_(is_link_shared) {}

  // Returns the part of the sample's delay that may be a queue.
  [[nodiscard]] Duration filter_sample(TimePoint now, std::uint32_t path_id, DelaySample sample);
  // Has no effect while a test is running.
  void start_test(TimePoint now, Duration pause_duration);
  [[nodiscard]] bool is_testing() const { return test_.has_value(); }
  // Returns true if all paths are to be probed now.
  [[nodiscard]] bool start_probe_round(TimePoint now);
  // Ends the test if it has a result, which is true for a queue.
  [[nodiscard]] std::optional<bool> take_result(TimePoint now);
  // Makes filter_sample treat all delay as a possible queue again.
  void clear_path_delays();
  // When start_probe_round is due. While it is set, the sender must send no data.
  [[nodiscard]] std::optional<TimePoint> get_round_time() const;

 private:
  struct PathState {
    TimePoint sample_time;
    TimePoint send_time = infinite_past;  // Of the newest answered probe.
    Duration delay{};                     // The part that is no queue, until delay_end_time.
    TimePoint delay_end_time;
    std::optional<Duration> start_delay;  // These two are from the latest test.
    std::optional<int> vote;              // 1 for a queue, -1 against one, 0 without any delay.
  };
  struct Test {
    TimePoint round_time;
    Duration pause_duration{};
    std::optional<TimePoint> start_time;  // These two are the times of the probe rounds.
    std::optional<TimePoint> end_time;
  };

  [[nodiscard]] int get_vote(Duration pause_duration, Duration start_delay,
                             Duration end_delay) const;

  bool is_link_shared_;
  std::map<std::uint32_t, PathState> paths_;
  std::optional<Test> test_;
  bool were_probes_lost_ = false;  // In the previous test.
};

}  // namespace fogrelay::inline transport
