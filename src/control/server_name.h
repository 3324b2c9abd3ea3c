// Identifies an origin, edge or scheduler within a cluster.
#pragma once

#include <cstdint>
#include <string>

#include "base/role.h"

namespace fogrelay::inline control {

struct ServerName {
  Role role{};
  std::uint32_t id = 0;  // The site id, or the index of an origin.
  auto operator<=>(const ServerName&) const = default;
};

inline std::string format_server_name(ServerName name) {
  return std::string{get_role_name(name.role)} + " " + std::to_string(name.id);
}

}  // namespace fogrelay::inline control
