// Which homes can reach each other by hole punching.
#pragma once

#include "wire/messages.h"

namespace fogrelay::inline policy {

inline constexpr std::size_t introduction_token_size = 24;  // Of FogGrant::introduction_token.

// Ordered from the hardest to reach to the easiest.
enum class Reachability : std::uint8_t { symmetric, port_restricted, easy };
inline constexpr std::size_t reachability_count = 3;

[[nodiscard]] constexpr Reachability get_reachability(NatType nat_type) {
  if (nat_type == NatType::open || nat_type == NatType::cone) return Reachability::easy;
  return nat_type == NatType::port_restricted ? Reachability::port_restricted
                                              : Reachability::symmetric;
}

}  // namespace fogrelay::inline policy
