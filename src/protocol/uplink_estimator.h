// Finds the upload that is really available, from the queueing delay that sending causes.
#pragma once

#include <algorithm>

#include "core/units.h"

namespace fogrelay {

// Turns the delay samples of one path into queueing delay. The samples may include a constant
// clock offset. The baseline creeps upwards, which follows clock drift and route changes.
class DelayBaseline {
 public:
  [[nodiscard]] Duration add_sample(TimePoint now, Duration delay) {
    constexpr double creep_ratio = 0.0005;
    baseline_ = has_sample_ ? baseline_ + scale_duration(now - sample_time_, creep_ratio) : delay;
    baseline_ = std::min(baseline_, delay);
    sample_time_ = now;
    has_sample_ = true;
    return delay - baseline_;
  }

 private:
  bool has_sample_ = false;
  Duration baseline_{};
  TimePoint sample_time_;
};

// Cuts the limit while a queue stands, and raises it ever faster the longer none has formed. It
// pauses for a random time just below the last congested rate: nodes that filled up together would
// otherwise all cut their limits together, again and again.
class UplinkEstimator {
 public:
  UplinkEstimator(Bitrate cap, Duration delay_threshold, TimePoint now);

  void set_cap(Bitrate cap);
  // `sent_byte_count` is cumulative. Call a few times per second.
  void add_measurement(TimePoint now, Duration queue_delay, std::uint64_t sent_byte_count);
  [[nodiscard]] Bitrate get_limit() const { return Bitrate::from_bytes_per_second(limit_); }

 private:
  double cap_;
  double limit_;
  Duration delay_threshold_;
  double send_rate_ = 0;
  bool was_decrease_binding_ = true;
  std::uint64_t sent_byte_count_ = 0;
  Duration previous_delay_{};
  Duration decrease_delay_{};
  double plateau_limit_ = 0;
  double plateau_seconds_ = 0;  // That the limit still has to spend at plateau_limit_.
  TimePoint measurement_time_;
  TimePoint decrease_time_ = infinite_past;
};

}  // namespace fogrelay
