// Counts the fog stripes that a player has recently lost, which are its evidence of a failure.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/stripes.h"
#include "base/units.h"

namespace fogrelay::player {

class SourceLosses {
 public:
  // Call in each tick. The loss of an extra stripe does not count.
  void record_supply(TimePoint now, std::size_t live_count) {
    live_count = std::min<std::size_t>(live_count, data_stripe_count);
    if (live_count > 0) supply_time_ = now;
    const std::size_t previous_count = std::exchange(live_count_, live_count);
    is_stalled_ = live_count < min_live_count && (is_stalled_ || previous_count >= min_live_count);
    if (is_stalled_) stall_time_ = now;
    const std::size_t loss_count = previous_count - std::min(previous_count, live_count);
    loss_times_.insert(loss_times_.end(), loss_count, now);
    std::erase_if(loss_times_, [&](TimePoint time) { return now - time > loss_lifetime; });
  }
  // Call in each tick with the stripes received so far. After an outage of the player's own line,
  // working sources count as lost until their next stripe.
  void record_arrivals(TimePoint now, std::uint64_t stripe_count) {
    if (now - arrival_time_.value_or(now) > max_arrival_gap) stall_time_ = now;
    if (std::exchange(stripe_count_, stripe_count) != stripe_count) arrival_time_ = now;
  }
  // The stripes of the previous track end, and are no losses.
  void change_track() {
    live_count_ = 0;
    is_stalled_ = false;
  }

  [[nodiscard]] std::size_t count_recent_losses() const { return loss_times_.size(); }
  [[nodiscard]] bool has_recent_supply(TimePoint now) const {
    return now - supply_time_ <= loss_lifetime;
  }
  // True if nearly all sources have recently been silent together. They may only have stalled, and
  // then return with their backlog.
  [[nodiscard]] bool has_recent_stall(TimePoint now) const {
    return now - stall_time_ <= loss_lifetime;
  }
  // True until the sources have had time to show that they work after a stall.
  [[nodiscard]] bool awaits_sources(TimePoint now) const {
    return now - stall_time_ <= return_duration;
  }

 private:
  static constexpr Duration return_duration = 250ms;
  static constexpr std::size_t min_live_count = data_stripe_count / 4;
  static constexpr Duration max_arrival_gap = 500ms;
  static constexpr Duration loss_lifetime = 4s;

  std::size_t live_count_ = 0;
  std::uint64_t stripe_count_ = 0;
  std::optional<TimePoint> arrival_time_;
  bool is_stalled_ = false;
  TimePoint stall_time_ = infinite_past;
  TimePoint supply_time_ = infinite_past;
  std::vector<TimePoint> loss_times_;
};

}  // namespace fogrelay::player
