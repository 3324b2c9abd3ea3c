// Chooses how many chunks' direct stripes share one send call. Each further chunk delays a player
// by up to a chunk interval, so the count exceeds 1 only while the edge is short of CPU time. See
// journal/site-cores.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace fogrelay::edge {

class CoalescingController {
 public:
  static constexpr std::uint32_t max_chunk_count = 6;
  static constexpr Duration sample_duration = 150ms;
  static constexpr Duration decrease_interval = 5s;

  // Call after each time slice. `is_cpu_bound`: it ended with stripes that the pacer had allowed.
  void record_slice(TimePoint start_time, bool is_cpu_bound) {
    if (std::exchange(is_cpu_bound_, is_cpu_bound)) busy_duration_ += start_time - slice_time_;
    slice_time_ = start_time;
    if (start_time - sample_time_ < sample_duration) return;
    const double utilization = to_seconds(std::exchange(busy_duration_, 0us)) /
                               to_seconds(start_time - std::exchange(sample_time_, start_time));
    is_exhausted_ = utilization > max_utilization && chunk_count_ == max_chunk_count;
    // An upper bound: not all of the CPU time is in proportion to the send calls.
    const bool can_decrease = utilization * chunk_count_ < max_utilization * (chunk_count_ - 1);
    if (can_decrease && start_time < decrease_time_) return;
    decrease_time_ = start_time + decrease_interval;
    if (can_decrease) --chunk_count_;
    if (utilization <= max_utilization) return;
    // A saturated edge does not know how much it lacks, and its backlog grows meanwhile.
    chunk_count_ = std::min(
        max_chunk_count, utilization > saturated_utilization ? 2 * chunk_count_ : chunk_count_ + 1);
  }

  [[nodiscard]] std::uint32_t get_chunk_count() const { return chunk_count_; }
  // The edge is short of CPU time even with max_chunk_count.
  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }

 private:
  static constexpr double max_utilization = 0.75;
  static constexpr double saturated_utilization = 0.97;

  std::uint32_t chunk_count_ = 1;
  bool is_cpu_bound_ = false;
  bool is_exhausted_ = false;
  Duration busy_duration_{};  // Since sample_time_.
  TimePoint slice_time_;
  TimePoint sample_time_;
  TimePoint decrease_time_;
};

}  // namespace fogrelay::edge
