// The roles, and their names in files, metrics and messages.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace fogrelay::inline base {

enum class Role : std::uint8_t { origin, edge, scheduler, fog, player, packager };

// Of the roles that carry the stream to players, which are all but the packager.
inline constexpr std::size_t role_count = 5;
inline constexpr std::array<std::string_view, role_count + 1> role_names{
    "origin", "edge", "scheduler", "fog", "player", "packager"};

constexpr std::string_view get_role_name(Role role) {
  return role_names.at(static_cast<std::size_t>(role));
}

constexpr std::optional<Role> parse_role(std::string_view name) {
  for (std::size_t index = 0; index < role_names.size(); ++index) {
    if (role_names.at(index) == name) return static_cast<Role>(index);
  }
  return std::nullopt;
}

}  // namespace fogrelay::inline base
