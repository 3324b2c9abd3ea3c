// Converts between the machine's clock and the harness's, which `--time-dilation` slows down.
#pragma once

#include <thread>

#include "drivers/posix/clock.h"

namespace fogrelay::swarm {

class RunClock {
 public:
  RunClock() = default;
  // From `launch_time` on, the harness's time advances by 1 s in `dilation` real seconds.
  RunClock(TimePoint launch_time, double dilation)
      : launch_time_(launch_time), dilation_(dilation) {}

  [[nodiscard]] TimePoint to_harness_time(TimePoint real_time) const {
    return TimePoint{scale_duration(real_time - launch_time_, 1 / dilation_)};
  }
  // The harness's time has reached `time` at the result, whatever the rounding.
  [[nodiscard]] TimePoint to_real_time(TimePoint time) const {
    if (dilation_ == 1) return launch_time_ + time.time_since_epoch();
    return launch_time_ + scale_duration(time.time_since_epoch() + 1us, dilation_) + 1us;
  }
  [[nodiscard]] TimePoint get_time() const { return to_harness_time(posix::get_monotonic_time()); }
  void sleep_until(TimePoint time) const {
    std::this_thread::sleep_for(to_real_time(time) - posix::get_monotonic_time());
  }

 private:
  TimePoint launch_time_;
  double dilation_ = 1;
};

}  // namespace fogrelay::swarm
