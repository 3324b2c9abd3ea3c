// Measures for how long a node has sent datagrams without receiving any.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/units.h"

namespace fogrelay::posix {

class SilenceMonitor {
 public:
  // Both counts are cumulative. Call it about every second.
  void record_counts(TimePoint now, std::uint64_t sent_count, std::uint64_t received_count) {
    if (std::exchange(received_count_, received_count) != received_count) {
      answered_count_ = sent_count;
    }
    if (sent_count - answered_count_ < min_unanswered_count)
      start_time_ = infinite_future;
    else
      start_time_ = std::min(start_time_, now);
  }
  [[nodiscard]] bool is_silent(TimePoint now, Duration min_duration = {}) const {
    return now - min_duration >= start_time_;
  }

 private:
  static constexpr std::uint64_t min_unanswered_count = 3;

  std::uint64_t answered_count_ = 0;  // The sent count at the last reception.
  std::uint64_t received_count_ = 0;
  TimePoint start_time_ = infinite_future;
};

}  // namespace fogrelay::posix
