// The clocks of the portable driver.
#pragma once

#include <chrono>
#include <ctime>

#include "base/units.h"

namespace fogrelay::portable {

// Advances while the device sleeps. On Windows and Apple's systems, steady_clock does.
[[nodiscard]] inline TimePoint get_monotonic_time() {
#ifdef __linux__
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint{std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000}};
#else
  return TimePoint{duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
#endif
}

// Since the Unix epoch.
[[nodiscard]] inline Duration get_wall_time() {
  return duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace fogrelay::portable
