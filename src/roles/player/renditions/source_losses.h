// Counts the fog stripes that a player has recently lost, which are its evidence of a failure.
#pragma once

#include <algorithm>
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
    const std::size_t loss_count = previous_count - std::min(previous_count, live_count);
    losses_.insert(losses_.end(), loss_count, {now, previous_count});
    std::erase_if(losses_, [&](const Loss& loss) { return now - loss.time > loss_lifetime; });
  }
  // The stripes of the previous track end, and are no losses.
  void change_track() { live_count_ = 0; }

  [[nodiscard]] std::size_t count_recent_losses() const { return losses_.size(); }
  // The recent losses that `intact_count` stripes do not make up for.
  [[nodiscard]] std::size_t count_lasting_losses(std::size_t intact_count) const {
    std::size_t max_count = intact_count;
    for (const Loss& loss : losses_) max_count = std::max(max_count, loss.previous_count);
    return std::min(losses_.size(), max_count - intact_count);
  }
  [[nodiscard]] bool has_recent_supply(TimePoint now) const {
    return now - supply_time_ <= loss_lifetime;
  }

 private:
  struct Loss {
    TimePoint time;
    std::size_t previous_count = 0;  // Of the live stripes.
  };

  static constexpr Duration loss_lifetime = 4s;

  std::size_t live_count_ = 0;
  TimePoint supply_time_ = infinite_past;
  std::vector<Loss> losses_;
};

}  // namespace fogrelay::player
