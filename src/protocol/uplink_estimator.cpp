#include "protocol/uplink_estimator.h"

#include <cmath>
#include <utility>

namespace fogrelay {
namespace {

constexpr double send_rate_seconds = 0.4;
constexpr Duration decrease_interval = 400ms;
constexpr Duration halving_delay = 400ms;
constexpr double max_decrease_factor = 0.88;
constexpr double min_decrease_factor = 0.5;
constexpr double min_limit_fraction = 0.01;
constexpr double min_limit = 12'000;  // Bytes per second; leaves room for control traffic.
// The relative growth per second is this times the seconds since the last decrease.
constexpr double growth_acceleration = 0.0015;
constexpr double plateau_ratio = 0.94;        // To the send rate at which a queue formed.
constexpr Duration congestion_duration = 3s;  // Further decreases within it have the same cause.
constexpr double max_plateau_seconds = 20;
constexpr std::uint64_t plateau_duration_count = 101;

}  // namespace

UplinkEstimator::UplinkEstimator(Bitrate cap, Duration delay_threshold, TimePoint now)
    : cap_(cap.get_bytes_per_second()),
      limit_(cap_),
      delay_threshold_(delay_threshold),
      measurement_time_(now) {}

void UplinkEstimator::set_cap(Bitrate cap) {
  const bool was_at_cap = limit_ >= cap_;
  cap_ = cap.get_bytes_per_second();
  limit_ = was_at_cap ? cap_ : std::min(limit_, cap_);
}

void UplinkEstimator::add_measurement(TimePoint now, Duration queue_delay,
                                      std::uint64_t sent_byte_count) {
  const double elapsed = to_seconds(now - measurement_time_);
  if (elapsed <= 0) return;
  measurement_time_ = now;
  const auto byte_count =
      static_cast<double>(sent_byte_count - std::exchange(sent_byte_count_, sent_byte_count));
  send_rate_ += (byte_count / elapsed - send_rate_) * (1 - std::exp(-elapsed / send_rate_seconds));

  const Duration standing_delay =
      std::min(queue_delay, std::exchange(previous_delay_, queue_delay));
  const Duration since_decrease = now - decrease_time_;
  if (standing_delay <= delay_threshold_) {
    if (limit_ >= plateau_limit_ && plateau_seconds_ > 0) {
      plateau_seconds_ -= elapsed;
    } else if (limit_ < cap_) {
      const double growth = growth_acceleration * to_seconds(since_decrease) * elapsed;
      limit_ = std::min(cap_, limit_ + std::max(limit_, cap_ / 5) * growth);
    }
    return;
  }
  const bool is_draining =
      since_decrease < 3 * decrease_interval && queue_delay < scale_duration(decrease_delay_, 0.8);
  // A decrease that left the limit above the send rate has no effect to wait for.
  if ((since_decrease < decrease_interval && was_decrease_binding_) || is_draining) return;
  const double factor = std::clamp(1 / (1 + to_seconds(queue_delay) / to_seconds(halving_delay)),
                                   min_decrease_factor, max_decrease_factor);
  const double floor = std::min(cap_, std::max(min_limit, cap_ * min_limit_fraction));
  // A node that sends little learns little from a short queue, so one step then at most halves the
  // limit. A long queue also delays the next measurement, so there is no time for several steps.
  const double max_divisor = queue_delay > 3 * delay_threshold_ ? 16 : 2;
  limit_ = std::max(floor, std::clamp(send_rate_ * factor, limit_ / max_divisor, limit_ * factor));
  was_decrease_binding_ = limit_ < send_rate_;
  if (since_decrease > congestion_duration) {
    plateau_limit_ = send_rate_ * plateau_ratio;
    // The remainder of the byte count serves as a random number.
    plateau_seconds_ = static_cast<double>(sent_byte_count % plateau_duration_count) *
                       max_plateau_seconds / plateau_duration_count;
  }
  decrease_time_ = now;
  decrease_delay_ = queue_delay;
}

}  // namespace fogrelay
