// The stripe geometry that all roles share.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

namespace fogrelay::inline base {

// Indices below data_stripe_count are consecutive slices of a sealed chunk; the rest are parity.
inline constexpr std::uint32_t data_stripe_count = 20;
inline constexpr std::uint32_t stripe_index_count = 256;
inline constexpr std::uint32_t all_data_stripes_mask = (1U << data_stripe_count) - 1;
inline constexpr std::uint32_t max_stripes_per_node = 18;
// A player draws at most 1.25 times the planning rate, apart from a short burst.
inline constexpr std::uint32_t max_stripes_per_player = 25;
// An edge sheds repairs of more stripes first.
inline constexpr std::uint32_t small_repair_count = 3;

// A fog node can send a player this many further stripes of a low rendition within one slot.
inline constexpr std::uint8_t max_secondary_count = 6;

// The stripe that follows `primary_index` in a subscription at `position`. Position 0 is the
// primary stripe itself, and the others are parity stripes.
constexpr std::uint8_t get_secondary_index(std::uint8_t primary_index, std::uint32_t position) {
  constexpr std::uint32_t parity_count = stripe_index_count - data_stripe_count;
  constexpr std::uint32_t index_step = 37;  // Coprime to parity_count.
  if (position == 0) return primary_index;
  return static_cast<std::uint8_t>(
      data_stripe_count +
      (primary_index + parity_count - data_stripe_count + position * index_step) % parity_count);
}

// The inverse of get_secondary_index, for the positions up to `max_position`.
constexpr std::optional<std::uint32_t> find_stripe_position(
    std::uint8_t primary_index, std::uint8_t stripe_index,
    std::uint32_t max_position = max_secondary_count) {
  for (std::uint32_t position = 0; position <= max_position; ++position) {
    if (get_secondary_index(primary_index, position) == stripe_index) return position;
  }
  return std::nullopt;
}

// Bit n stands for data stripe n.
using StripeMask = std::uint32_t;

constexpr std::uint32_t count_stripes(StripeMask mask) {
  return static_cast<std::uint32_t>(std::popcount(mask));
}

// How many stripes a chunk lacks if `count` distinct ones are present.
constexpr std::uint32_t count_missing_stripes(std::size_t count) {
  return count < data_stripe_count ? data_stripe_count - static_cast<std::uint32_t>(count) : 0;
}

// Calls visit(index) for each stripe in `mask`, in ascending order.
constexpr void for_each_stripe(StripeMask mask, auto&& visit) {
  for (; mask != 0; mask &= mask - 1) visit(static_cast<std::uint8_t>(std::countr_zero(mask)));
}

// Returns the lowest `count` stripes of `mask`, or all of them if it has fewer.
constexpr StripeMask take_stripes(StripeMask mask, std::uint32_t count) {
  StripeMask remainder = mask;
  for (; count > 0 && remainder != 0; --count) remainder &= remainder - 1;
  return mask & ~remainder;
}

}  // namespace fogrelay::inline base
