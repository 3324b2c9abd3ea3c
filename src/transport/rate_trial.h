// Tests whether a link carries a higher rate, without taking on more load.
#pragma once

#include <optional>

#include "transport/delivery_meter.h"

namespace fogrelay::inline transport {

// The sender holds its data back, sends it at the higher rate between two probes, and pauses again
// so that any queue drains. A failed trial thus costs a little delay, and no subscriber its slot.
class RateTrial {
 public:
  // `rate` is in bytes per second. The sender holds its data back for `hold_duration`.
  RateTrial(TimePoint now, double rate, Duration hold_duration)
      : rate_(rate), step_time_(now + hold_duration) {}

  // For how long a sender with a load of `load_rate` must hold its data back.
  [[nodiscard]] static Duration get_hold_duration(double rate, double load_rate);

  // Call at get_step_time. Returns true if a probe is due now. `sent_byte_count` is cumulative.
  [[nodiscard]] bool take_step(TimePoint now, std::uint64_t sent_byte_count);
  void add_sample(DelaySample sample);

  [[nodiscard]] TimePoint get_step_time() const { return step_time_; }
  [[nodiscard]] bool is_paused() const { return phase_ == Phase::hold || phase_ == Phase::drain; }
  // The rate at which to send, if the trial sets it now.
  [[nodiscard]] std::optional<double> get_pacing_rate() const {
    return phase_ == Phase::burst ? std::optional{rate_} : std::nullopt;
  }
  // Once the trial has ended: the rate that the link has carried without a queue, or zero.
  [[nodiscard]] std::optional<double> get_result() const { return result_; }

 private:
  enum class Phase : std::uint8_t { hold, burst, drain, wait };

  double rate_;
  TimePoint step_time_;
  Phase phase_ = Phase::hold;
  TimePoint start_time_ = infinite_future;  // These two are the times of the probes.
  TimePoint end_time_ = infinite_future;
  std::uint64_t start_byte_count_ = 0;
  double sent_rate_ = 0;
  Duration start_delay_{};
  std::optional<double> result_;
};

}  // namespace fogrelay::inline transport
