// The harness's time in one process of a sockets run. See journal/time-dilation.md.
#pragma once

#include <atomic>
#include <cmath>
#include <thread>

#include "drivers/posix/clock.h"

namespace fogrelay::swarm {

// The dilation rises linearly while the audience grows, and is constant before and after.
struct DilationRamp {
  double start_dilation = 1;
  double end_dilation = 1;
  TimePoint start_time;
  TimePoint end_time;

  [[nodiscard]] double get_dilation(TimePoint time) const {
    if (time >= end_time) return end_dilation;
    if (time <= start_time) return start_dilation;
    return std::lerp(start_dilation, end_dilation,
                     to_seconds(time - start_time) / to_seconds(end_time - start_time));
  }
};

class RunClock {
 public:
  RunClock() = default;
  // With a dilation of 1, it is the real time since `launch_time`. Otherwise it is `paced_time`,
  // which run_pacer advances, and which must outlive *this.
  RunClock(TimePoint launch_time, const DilationRamp& ramp,
           const std::atomic<TimePoint>& paced_time)
      : launch_time_(launch_time),
        ramp_(ramp),
        paced_time_(ramp.end_dilation == 1 ? nullptr : &paced_time) {}

  [[nodiscard]] bool is_paced() const { return paced_time_ != nullptr; }
  [[nodiscard]] TimePoint get_time(TimePoint real_time = posix::get_monotonic_time()) const {
    return is_paced() ? paced_time_->load() : TimePoint{real_time - launch_time_};
  }
  [[nodiscard]] double get_dilation() const { return ramp_.get_dilation(get_time()); }
  // The real time until the clock has advanced by `duration`, unless a shard holds it back.
  [[nodiscard]] Duration estimate_real_duration(Duration duration) const {
    constexpr Duration min_poll_interval = 200us;
    if (!is_paced() || duration <= 0us) return duration;
    return scale_duration(std::max(duration, min_poll_interval), get_dilation());
  }
  void sleep_until(TimePoint time) const {
    for (TimePoint now = get_time(); now < time; now = get_time())
      std::this_thread::sleep_for(estimate_real_duration(time - now));
  }

 private:
  TimePoint launch_time_;
  DilationRamp ramp_;
  const std::atomic<TimePoint>* paced_time_ = nullptr;
};

}  // namespace fogrelay::swarm
