#include "runtime/clock.h"

namespace fogrelay {

TimePoint get_monotonic_time() {
  return TimePoint{
      std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

Duration get_wall_time() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

Duration get_wall_clock_offset() {
  return get_wall_time() - get_monotonic_time().time_since_epoch();
}

}  // namespace fogrelay
