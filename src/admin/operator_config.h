// Reads operator.toml: the admin address of every server, and the secret for controls.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/role.h"
#include "config/config_table.h"

namespace fogrelay {

struct AdminEndpoint {
  ServerName name;
  Address address;
};

// For example "edge 3 (192.0.2.1:7102)".
[[nodiscard]] std::string format_endpoint(const AdminEndpoint& endpoint);

struct OperatorConfig {
  std::vector<AdminEndpoint> endpoints;  // The origins, then each site's edge and scheduler.
  std::optional<Key256> control_secret;  // Reading a status needs none.
};

// Throws ConfigError, also for an unknown key.
[[nodiscard]] OperatorConfig read_operator_config(const ConfigTable& table);
// The inverse of read_operator_config, for a secret that is stored at `control_secret_path`.
[[nodiscard]] std::string format_operator_config(const std::vector<AdminEndpoint>& endpoints,
                                                 std::string_view control_secret_path);

}  // namespace fogrelay
