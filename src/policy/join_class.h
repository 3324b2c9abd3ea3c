#pragma once

#include "policy/reachability.h"

namespace fogrelay::inline policy {

// The players of one class can reach the same fog nodes.
enum class JoinClass : std::uint8_t {
  symmetric = static_cast<int>(Reachability::symmetric),
  port_restricted = static_cast<int>(Reachability::port_restricted),
  cone = static_cast<int>(Reachability::easy),
  fog_unreachable,
  edge_only
};
inline constexpr std::size_t join_class_count = 5;

}  // namespace fogrelay::inline policy
