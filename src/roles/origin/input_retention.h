// How long an origin keeps its input of one track, so that a new term can publish or store it.
#pragma once

#include <deque>

#include "roles/origin/origin.h"

namespace fogrelay::origin {

// A shorter gap between two published chunks holds no late input.
inline constexpr Duration min_late_gap = 500ms;
// A leader stores late input at this multiple of a track's mean rate, and max_input_rate in all.
inline constexpr double late_storage_ratio = 8;
inline constexpr Duration late_storage_margin = 2625ms;
// It so stores that of a gap within this time, even if all tracks have one.
[[nodiscard]] Duration get_late_storage_timeout(const OriginConfig& config);

class InputRetention {
 public:
  // `publication_time` applies until the first call of set_publication_time.
  InputRetention(const OriginConfig& config, TimePoint publication_time)
      : late_storage_timeout_{get_late_storage_timeout(config)},
        publication_time_{publication_time} {}

  // `time` is the arrival time of the newest published chunk.
  void set_publication_time(TimePoint time);
  // The arrival time of the oldest input that may be neither published nor stored. After a pause in
  // the publication, that is the pause's start, until the leader has stored its input.
  [[nodiscard]] TimePoint poll_start_time(TimePoint now);

 private:
  struct Pause {
    TimePoint start_time;
    TimePoint end_time;
  };

  Duration late_storage_timeout_;
  TimePoint publication_time_;
  std::deque<Pause> pauses_;
};

}  // namespace fogrelay::origin
