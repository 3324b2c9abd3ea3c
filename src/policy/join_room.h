#pragma once

#include <algorithm>

#include "base/stripes.h"
#include "policy/byte_rate.h"

namespace fogrelay::inline policy {

// A join is cheap if fog nodes supply all but this many of its stripes.
inline constexpr double max_cheap_missing_count = 2;
// Direct stripes may always take this share of the edge, so that no class is shut out.
inline constexpr double min_direct_share = 0.2;
// Of a change in the rate of a player that finds fog nodes, the edge takes at most this share.
inline constexpr double cheap_edge_share = 0.25;
// For this long after a join or a switch, the choice of renditions assumes that share.
inline constexpr Duration settling_duration = 3s;

// What must be free at an edge for a join while fog slots are idle. Such a player needs direct
// stripes for moments at most, so they may take `margin_rate`, which admission leaves free.
[[nodiscard]] inline ByteRate get_cheap_join_room(ByteRate stream_rate, ByteRate margin_rate) {
  return std::max(stream_rate * (max_cheap_missing_count / data_stripe_count),
                  stream_rate - margin_rate);
}

}  // namespace fogrelay::inline policy
