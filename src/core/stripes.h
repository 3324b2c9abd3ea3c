// The stripe geometry that all roles share.
#pragma once

#include <cstddef>
#include <cstdint>

namespace fogrelay {

// Indices below data_stripe_count are consecutive slices of a sealed chunk; the rest are parity.
inline constexpr std::uint32_t data_stripe_count = 20;
inline constexpr std::uint32_t stripe_index_count = 256;
inline constexpr std::uint32_t all_data_stripes_mask = (1U << data_stripe_count) - 1;
inline constexpr std::uint32_t max_stripes_per_node = 18;
// A player draws at most 1.25 times the stream rate, apart from a short burst.
inline constexpr std::uint32_t max_stripes_per_player = 25;

}  // namespace fogrelay
