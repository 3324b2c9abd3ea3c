// Measures the upload that a fog node's subscriptions leave for retransmissions. See
// journal/request-budget.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace fogrelay::fog {

// Slots are sized for the planning rate, which leaves room for peaks. A node whose slots are all
// taken is thus idle between the peaks, and a retransmission in that time costs no viewer.
// All rates are in wire bytes per second.
class SpareUpload {
 public:
  // Call with the sum over all subscriptions when it changes, and several times per second.
  void set_planned_rate(TimePoint now, double planned_rate) {
    planned_size_ += planned_rate_ * to_seconds(now - std::exchange(update_time_, now));
    planned_rate_ = planned_rate;
    if (planned_size_ <= planned_rate * to_seconds(window_duration)) return;
    const double load_ratio = std::exchange(load_size_, 0) / std::exchange(planned_size_, 0);
    // The other half drains the backlog of a peak.
    borrowed_share_ = std::clamp((1 - load_ratio) / 2, 0.0, max_borrowed_share);
  }
  // Call with the wire bytes of each new stripe to all its subscribers.
  void add_load(std::size_t size) { load_size_ += static_cast<double>(size); }

  [[nodiscard]] double get_rate(double upload_rate) const {
    return std::max(0.0, upload_rate - planned_rate_ * (1 - borrowed_share_));
  }
  // True if the stream was clearly below its planning rate in the last window.
  [[nodiscard]] bool is_below_plan() const { return borrowed_share_ > max_borrowed_share / 4; }

 private:
  static constexpr Duration window_duration = 8s;  // Several keyframe intervals.
  static constexpr double max_borrowed_share = 0.04;

  TimePoint update_time_;
  double planned_rate_ = 0;
  double planned_size_ = 0;  // These two count from the start of the current window.
  double load_size_ = 0;
  double borrowed_share_ = 0;  // Of planned_rate_.
};

}  // namespace fogrelay::fog
