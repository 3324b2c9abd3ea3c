// Replaces the stripes of failed fog nodes by further stripes of the surviving ones, without a
// scheduler or an edge. See journal/step-down.md.
#pragma once

#include <span>
#include <vector>

#include "roles/player/fog/fog_source.h"

namespace fogrelay::player {

struct SecondaryGoal {
  std::size_t stripe_count = 0;  // Distinct ones, of all sources together.
  std::uint8_t max_count = 0;    // Of one source.
  Duration chunk_interval{};
};

// Sets the secondary_count of `sources`, evenly and with few changes. `usable_stripes` are the
// primary stripes on which the player relies. Returns the sources whose count has changed.
[[nodiscard]] std::vector<FogSource*> plan_secondary_stripes(TimePoint now,
                                                             std::span<FogSource> sources,
                                                             const StripeSet& usable_stripes,
                                                             const SecondaryGoal& goal);

}  // namespace fogrelay::player
