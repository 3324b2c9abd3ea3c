// Learns from failed connections which classes of fog node a player cannot reach.
#pragma once

#include <algorithm>

#include "wire/messages.h"

namespace fogrelay::player {

// A NAT type does not predict every failure: a NAT may have several public addresses, or lack
// hairpinning. The scheduler defines the classes. See journal/unreachable-fog-nodes.md.
class PathHistory {
 public:
  using Counts = std::array<std::uint8_t, path_class_count>;

  void record_failure(std::uint8_t path_class) {
    std::uint8_t& count = failure_counts_.at(path_class);
    count = std::min<std::uint8_t>(count + 1, max_failure_count);
  }
  // `is_trial`: the class was considered unreachable.
  void record_answer(std::uint8_t path_class, bool is_trial) {
    std::uint8_t& count = failure_counts_.at(path_class);
    count = is_trial || count == 0 ? 0 : count - 1;
  }
  // `live_counts` are the player's working subscriptions. They outweigh as many failures, such as
  // those of nodes that have just lost power.
  [[nodiscard]] PathClassMask get_unreachable_mask(const Counts& live_counts) const {
    PathClassMask mask = 0;
    for (std::size_t index = 0; index < path_class_count; ++index) {
      if (failure_counts_.at(index) >= min_failure_count + live_counts.at(index))
        mask |= 1U << index;
    }
    return mask;
  }

 private:
  static constexpr std::uint8_t min_failure_count = 3;
  static constexpr std::uint8_t max_failure_count = min_failure_count + data_stripe_count;

  Counts failure_counts_{};
};

}  // namespace fogrelay::player
