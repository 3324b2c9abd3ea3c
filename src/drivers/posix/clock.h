// The real clocks.
#pragma once

#include <ctime>

#include "base/units.h"

namespace fogrelay::posix {

// CLOCK_BOOTTIME, so all threads and processes of one machine agree, and a player whose device was
// asleep knows for how long. Thread-safe.
[[nodiscard]] TimePoint get_monotonic_time();
// The time since the Unix epoch.
[[nodiscard]] Duration get_wall_time();
// The value for ServerConfig::wall_clock_offset.
[[nodiscard]] Duration get_wall_clock_offset();

// `duration` must not be negative.
[[nodiscard]] inline timespec to_timespec(Duration duration) {
  return {.tv_sec = static_cast<time_t>(duration / 1s),
          .tv_nsec = static_cast<long>(duration % 1s / 1ns)};
}

}  // namespace fogrelay::posix
