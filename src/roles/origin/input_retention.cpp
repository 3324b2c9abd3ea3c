#include "roles/origin/input_retention.h"

#include <algorithm>
#include <utility>

#include "roles/origin/chunk_log.h"

namespace fogrelay::origin {

Duration get_late_storage_timeout(const OriginConfig& config) {
  double total_rate = 0;
  for (const TrackConfig& track : config.tracks)
    total_rate += track.contract.mean_rate.get_bytes_per_second();
  return scale_duration(
             log_retention,
             std::max(1 / late_storage_ratio, total_rate / max_input_rate.get_bytes_per_second())) +
         late_storage_margin;
}

void InputRetention::set_publication_time(TimePoint time) {
  const TimePoint previous_time = std::exchange(publication_time_, time);
  if (previous_time < time - min_late_gap) pauses_.push_back({previous_time, time});
}

TimePoint InputRetention::poll_start_time(TimePoint now) {
  while (!pauses_.empty() && now - pauses_.front().end_time > late_storage_timeout_)
    pauses_.pop_front();
  return std::clamp(pauses_.empty() ? publication_time_ : pauses_.front().start_time,
                    now - guaranteed_retention, now);
}

}  // namespace fogrelay::origin
