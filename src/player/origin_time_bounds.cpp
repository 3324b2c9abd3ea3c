#include "player/origin_time_bounds.h"

#include <algorithm>

namespace fogrelay {
namespace {

// The chunks of one keyframe share an origin time. This covers ten times the mean frame size.
constexpr Duration max_burst_duration = 200ms;

}  // namespace

void OriginTimeBounds::add_bound(SequenceNumber sequence, TimePoint time) {
  newest_index_ = (newest_index_ + 1) % bounds_.size();
  bounds_[newest_index_] = {sequence, time};
}

bool OriginTimeBounds::may_precede(SequenceNumber sequence, TimePoint time,
                                   Duration chunk_interval) const {
  const Duration step = scale_duration(chunk_interval, min_interval_ratio);
  for (std::size_t age = 0; age < bounds_.size(); ++age) {
    const Bound& bound = bounds_[(newest_index_ - age) % bounds_.size()];
    if (bound.sequence > sequence) continue;
    const std::int64_t distance = std::min<std::int64_t>(
        sequence.get_index(), static_cast<std::int64_t>(sequence.value - bound.sequence.value));
    if (bound.time + std::max(0us, distance * step - max_burst_duration) > time) return false;
  }
  return true;
}

}  // namespace fogrelay
