#include "transport/rate_trial.h"

#include <algorithm>

#include "transport/paced_network.h"

namespace fogrelay::inline transport {
namespace {

constexpr Duration burst_duration = 100ms;
constexpr Duration drain_duration = 30ms;
constexpr Duration max_hold_duration = 200ms;
constexpr double hold_margin = 1.3;  // Data arrives in chunks.

}  // namespace

Duration RateTrial::get_hold_duration(double rate, double load_rate) {
  return std::clamp(scale_duration(burst_duration, hold_margin * rate / load_rate - 1), 0us,
                    max_hold_duration);
}

bool RateTrial::take_step(TimePoint now, std::uint64_t sent_byte_count) {
  if (now < step_time_) return false;
  if (phase_ == Phase::hold) {
    phase_ = Phase::burst;
    start_time_ = now;
    start_byte_count_ = sent_byte_count;
    step_time_ = now + burst_duration;
    return true;
  }
  if (phase_ == Phase::burst) {
    phase_ = Phase::drain;
    end_time_ = now;
    sent_rate_ =
        static_cast<double>(sent_byte_count - start_byte_count_) / to_seconds(now - start_time_);
    step_time_ = now + drain_duration;
    return true;
  }
  phase_ = Phase::wait;
  step_time_ = infinite_future;
  return false;
}

void RateTrial::add_sample(DelaySample sample) {
  if (sample.send_time == start_time_) start_delay_ = sample.queue_delay;
  if (sample.send_time < end_time_ || result_) return;
  // A later sample means that the link has dropped the second probe.
  const bool has_passed = sample.send_time == end_time_ &&
                          sample.queue_delay - start_delay_ <=
                              get_burst_duration(Bitrate::from_bytes_per_second(rate_));
  result_ = has_passed ? std::min(rate_, sent_rate_) : 0;
}

}  // namespace fogrelay::inline transport
