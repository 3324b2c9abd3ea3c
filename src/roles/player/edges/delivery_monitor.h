// Detects an edge that answers but whose stripes do not arrive, as behind a path MTU black hole.
#pragma once

#include <algorithm>
#include <limits>

#include "base/units.h"

namespace fogrelay::player {

// The evidence is a series of chunks that another edge had to repair, while no stripe as large as
// theirs came from this one. A fault of the player's own link affects both edges, and gives none.
class DeliveryMonitor {
 public:
  // Call for each stripe from this edge.
  void add_stripe(std::size_t size) {
    if (size >= min_missed_size_) *this = {};
  }
  // Call for each repair from another edge of a chunk whose direct stripes this edge has granted.
  void add_foreign_repair(TimePoint now, SequenceNumber sequence, std::size_t size) {
    if (sequence <= missed_sequence_) return;
    if (now - miss_time_ > max_miss_interval) {
      missed_count_ = 0;
      first_miss_time_ = now;
    }
    missed_sequence_ = sequence;
    miss_time_ = now;
    min_missed_size_ = std::min(min_missed_size_, size);
    if (++missed_count_ >= min_missed_count && now - first_miss_time_ >= min_miss_duration)
      failure_end_time_ = now + failure_duration;
  }

  [[nodiscard]] bool has_failed(TimePoint now) const { return now < failure_end_time_; }

 private:
  static constexpr int min_missed_count = 3;
  static constexpr Duration min_miss_duration = 400ms;
  static constexpr Duration max_miss_interval = 2s;
  static constexpr Duration failure_duration = 30s;

  SequenceNumber missed_sequence_;  // The latest.
  std::size_t min_missed_size_ = std::numeric_limits<std::size_t>::max();
  int missed_count_ = 0;
  TimePoint first_miss_time_;
  TimePoint miss_time_ = infinite_past;
  TimePoint failure_end_time_ = infinite_past;
};

}  // namespace fogrelay::player
