// A clock that omits the pauses of the thread that reads the input.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace fogrelay::ingest {

// A network source calls handle_timeout at least this often while it runs.
inline constexpr std::chrono::milliseconds source_poll_interval{20};

// Packets that arrive during a pause wait in their sockets, so a pause is no silence of a sender.
class ReadingClock {
 public:
  // From the first call on, a long interval between two calls of advance_time is a pause.
  void expect_polling() { max_step_ = 2 * source_poll_interval; }

  TimePoint advance_time(TimePoint now) {
    const TimePoint time = get_time(now);
    paused_duration_ = now - time;
    last_time_ = time;
    return time;
  }

  [[nodiscard]] TimePoint get_time(TimePoint now) const {
    const TimePoint time = now - paused_duration_;
    return max_step_ ? std::min(time, last_time_ + *max_step_) : time;
  }

 private:
  std::optional<Duration> max_step_;
  Duration paused_duration_{};
  TimePoint last_time_;
};

}  // namespace fogrelay::ingest
