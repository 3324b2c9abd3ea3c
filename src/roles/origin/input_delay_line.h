// Delays the input of a new leader that receives it earlier than its predecessor did.
//
// Without the delay, that skew would become a backlog at once. The delay decreases to zero at a
// rate that a full system can absorb.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "roles/origin/input_shaper.h"

namespace fogrelay::origin {

class InputDelayLine {
 public:
  InputDelayLine() = default;
  InputDelayLine(TimePoint now, Duration initial_delay)
      : start_time_{now}, initial_delay_{initial_delay} {}

  // False if input that arrives at `now` can bypass this object.
  [[nodiscard]] bool is_delaying(TimePoint now) const {
    return !runs_.empty() || get_delay(now) > 0us;
  }
  void add_input(TimedInput run) {
    run.arrival_time += get_delay(run.arrival_time);
    runs_.push_back(std::move(run));
  }
  // The arrival times of the result include the delay.
  [[nodiscard]] std::vector<TimedInput> take_due_input(TimePoint now) {
    std::vector<TimedInput> runs;
    for (; get_next_timeout() <= now; runs_.pop_front()) runs.push_back(std::move(runs_.front()));
    return runs;
  }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return runs_.empty() ? infinite_future : runs_.front().arrival_time;
  }
  // The other half of backlog_drain_ratio drains the backlog of the failover itself.
  [[nodiscard]] Duration get_delay(TimePoint arrival_time) const {
    const Duration decrease = scale_duration(arrival_time - start_time_, backlog_drain_ratio / 2);
    return initial_delay_ - std::clamp(decrease, 0us, initial_delay_);
  }

 private:
  TimePoint start_time_;
  Duration initial_delay_{};
  std::deque<TimedInput> runs_;
};

}  // namespace fogrelay::origin
