// Decides when an edge that lacks CPU time refuses repairs, and for how long its players must then
// wait. A refusal costs as much as a repair, so only the wait relieves the edge. See
// journal/edge-cpu-shortage.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace fogrelay::edge {

class CpuShortage {
 public:
  // `max_repair_delay` is the longest that a repair may be queued for lack of CPU time.
  explicit CpuShortage(Duration max_repair_delay) : max_repair_delay_(max_repair_delay) {}

  // Call after each time slice, with the time for which the oldest repair has been queued.
  void record_slice(TimePoint now, bool lacks_cpu_time, Duration repair_delay) {
    const Duration elapsed = now - std::exchange(slice_time_, now);
    refuses_repairs_ = lacks_cpu_time && repair_delay > max_repair_delay_;
    if (refuses_repairs_) refusal_time_ = now;
    // The wait grows until the repairs fit, so a slight shortage costs few players little.
    retry_duration_ = std::clamp(retry_duration_ + (refuses_repairs_ ? 4 * elapsed : -elapsed / 2),
                                 0us, get_max_retry_duration());
  }

  [[nodiscard]] bool refuses_repairs() const { return refuses_repairs_; }
  // The least retry time of any refusal. Zero without a shortage.
  [[nodiscard]] Duration get_retry_duration() const { return retry_duration_; }
  // True while refused players may still be waiting.
  [[nodiscard]] bool is_active(TimePoint now) const {
    return now - refusal_time_ <= get_max_retry_duration();
  }

 private:
  [[nodiscard]] Duration get_max_retry_duration() const { return 2 * max_repair_delay_; }

  Duration max_repair_delay_;
  Duration retry_duration_{};
  bool refuses_repairs_ = false;
  TimePoint slice_time_;
  TimePoint refusal_time_ = infinite_past;
};

}  // namespace fogrelay::edge
