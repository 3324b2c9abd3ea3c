#include "transport/host_meter.h"

#include <algorithm>
#include <utility>

namespace fogrelay::inline transport {
namespace {

constexpr Duration interval_duration = 200ms;
constexpr std::size_t max_interval_count = 64;
constexpr double min_lost_fraction = 0.03;
// The queue must have aged by min_lost_duration. One interval contributes at most
// max_interval_loss, so that takes four pauses.
constexpr Duration min_lost_duration = 350ms;
constexpr Duration max_interval_loss = 100ms;
// A short backlog starts while the sender runs, so its rate can exceed the host's by this ratio.
constexpr double max_short_backlog_ratio = 1.15;
constexpr Duration hold_duration = 1200ms;
constexpr Duration recovery_duration = 2s;  // From zero to the maximum rate.

}  // namespace

void HostMeter::set_max_rate(double max_rate) {
  rate_ = rate_ >= std::exchange(max_rate_, max_rate) ? max_rate : std::min(rate_, max_rate);
}

void HostMeter::add_busy_period(TimePoint now, Duration duration, double allowed_rate,
                                double sent_size) {
  open_interval_.duration += duration;
  open_interval_.allowed_size += allowed_rate * to_seconds(duration);
  open_interval_.sent_size += sent_size;
  if (open_interval_.duration >= interval_duration) end_interval(now);
  raise_rate(now, duration);
}

void HostMeter::add_idle_period(TimePoint now, Duration duration) {
  intervals_.clear();
  is_saturated_ = false;
  raise_rate(now, duration);
}

void HostMeter::record_pause(TimePoint now) { hold_end_time_ = now + hold_duration; }

void HostMeter::end_interval(TimePoint now) {
  const Interval newest = std::exchange(open_interval_, {});
  if (newest.allowed_size <= 0) return;
  intervals_.push_front(newest);
  if (intervals_.size() > max_interval_count) intervals_.pop_back();
  if (newest.sent_size > (1 - min_lost_fraction) * newest.allowed_size) return;
  if (newest.get_rate() < max_short_backlog_ratio * rate_) hold_end_time_ = now + hold_duration;
  Duration lost_duration{};
  Interval total;
  for (const Interval& interval : intervals_) {
    lost_duration += std::min(interval.get_lost_duration(), max_interval_loss);
    // Without the oldest interval, the total covers whole periods of a periodic delay.
    if (lost_duration >= min_lost_duration) {
      rate_ = std::min(max_rate_, total.get_rate());
      is_saturated_ = true;
      hold_end_time_ = now + hold_duration;
      return;
    }
    total.duration += interval.duration;
    total.sent_size += interval.sent_size;
  }
}

void HostMeter::raise_rate(TimePoint now, Duration duration) {
  if (now < hold_end_time_ || rate_ >= max_rate_) return;
  intervals_.clear();
  is_saturated_ = false;
  rate_ =
      std::min(max_rate_, rate_ + max_rate_ * to_seconds(duration) / to_seconds(recovery_duration));
}

}  // namespace fogrelay::inline transport
