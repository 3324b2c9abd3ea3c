// Finds the rate at which a node's CPU and host let it send.
#pragma once

#include <deque>

#include "base/units.h"

namespace fogrelay::inline transport {

// A sender with a backlog sends all that its pacer allows, unless it is descheduled or too slow. If
// its queue keeps aging for that reason, what it has sent is its rate. A pause counts for little,
// however long it is, so only recurring delays lower the rate. See journal/delivered-capacity.md.
class HostMeter {
 public:
  // `max_rate` is the result while the host is no limit. Rates are in bytes per second. The rate
  // falls only once the queue has aged by `min_age`.
  HostMeter(double max_rate, Duration min_age)
      : min_age_(min_age), max_rate_(max_rate), rate_(max_rate) {}

  void set_max_rate(double max_rate);
  // In the `duration` that ends at `now`, the sender had a backlog, was allowed `allowed_rate`, and
  // sent `sent_size` bytes.
  void add_busy_period(TimePoint now, Duration duration, double allowed_rate, double sent_size);
  // The sender had no backlog in the `duration` that ends at `now`.
  void add_idle_period(TimePoint now, Duration duration);
  // The sender has missed a timeout. That keeps a lowered rate low, even without a backlog.
  void record_pause(TimePoint now);

  [[nodiscard]] double get_rate() const { return rate_; }
  // True while the host keeps the sender's queue from emptying. It precedes a lower rate.
  [[nodiscard]] bool is_saturated() const { return is_saturated_; }

 private:
  struct Interval {
    Duration duration{};
    double allowed_size = 0;
    double sent_size = 0;

    [[nodiscard]] double get_rate() const { return sent_size / to_seconds(duration); }
    [[nodiscard]] bool is_delayed() const;
    [[nodiscard]] Duration get_lost_duration() const {
      return scale_duration(duration, 1 - sent_size / allowed_size);
    }
  };

  void end_interval(TimePoint now);
  void measure_rate(TimePoint now);
  [[nodiscard]] bool has_delay_ended() const;
  void raise_rate(TimePoint now, Duration duration);

  Duration min_age_;
  double max_rate_;
  double rate_;
  bool is_saturated_ = false;
  Interval open_interval_;          // It can span several backlogs.
  std::deque<Interval> intervals_;  // Of the present backlog, newest first.
  TimePoint hold_end_time_;         // Until then, the rate does not recover.
};

}  // namespace fogrelay::inline transport
