#include "transport/host_meter.h"

#include <algorithm>
#include <utility>

namespace fogrelay::inline transport {
namespace {

constexpr Duration interval_duration = 200ms;
constexpr std::size_t max_interval_count = 128;
constexpr double min_lost_fraction = 0.03;
// One interval contributes at most max_interval_loss to min_recurring_age, so that takes four
// pauses.
constexpr Duration min_recurring_age = 350ms;
constexpr Duration max_interval_loss = 100ms;
// A short backlog starts while the sender runs, so its rate can exceed the host's by this ratio.
constexpr double max_short_backlog_ratio = 1.15;
constexpr Duration max_quota_period = 1s;  // Of a cgroup.
constexpr Duration hold_duration = 1200ms;
constexpr Duration recovery_duration = 2s;  // From zero to the maximum rate.

}  // namespace

void HostMeter::set_max_rate(double max_rate) {
  rate_ = rate_ >= std::exchange(max_rate_, max_rate) ? max_rate : std::min(rate_, max_rate);
}

void HostMeter::add_busy_period(TimePoint now, Duration duration, double allowed_rate,
                                double sent_size) {
  // Among the delays of a CPU quota, a single pause would otherwise set the rate.
  if (duration > max_quota_period) return record_pause(now);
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
  if (newest.is_delayed()) {
    if (newest.get_rate() < max_short_backlog_ratio * rate_) hold_end_time_ = now + hold_duration;
    measure_rate(now);
  } else if (is_saturated_ && has_delay_ended()) {
    rate_ = max_rate_;
    is_saturated_ = false;
    intervals_.clear();
  }
}

bool HostMeter::Interval::is_delayed() const {
  return sent_size <= (1 - min_lost_fraction) * allowed_size;
}

void HostMeter::measure_rate(TimePoint now) {
  Duration age{};
  Duration recurring_age{};
  Interval total;
  for (const Interval& interval : intervals_) {
    age += interval.get_lost_duration();
    recurring_age += std::min(interval.get_lost_duration(), max_interval_loss);
    is_saturated_ |= recurring_age >= min_recurring_age;
    // Without the oldest interval, the total covers whole periods of a periodic delay.
    if (age >= min_age_ && recurring_age >= min_recurring_age) {
      rate_ = std::min(max_rate_, total.get_rate());
      hold_end_time_ = now + hold_duration;
      return;
    }
    total.duration += interval.duration;
    total.sent_size += interval.sent_size;
  }
}

// True if the sender has been on time for over twice as long as it was between the last two delays.
bool HostMeter::has_delay_ended() const {
  const auto last = std::ranges::find_if(intervals_, &Interval::is_delayed);
  if (last == intervals_.end()) return true;
  const auto previous = std::ranges::find_if(last + 1, intervals_.end(), &Interval::is_delayed);
  return last - intervals_.begin() > 2 * (previous - last - 1);
}

void HostMeter::raise_rate(TimePoint now, Duration duration) {
  if (now < hold_end_time_ || rate_ >= max_rate_) return;
  intervals_.clear();
  is_saturated_ = false;
  rate_ =
      std::min(max_rate_, rate_ + max_rate_ * to_seconds(duration) / to_seconds(recovery_duration));
}

}  // namespace fogrelay::inline transport
