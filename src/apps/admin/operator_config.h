// Reads operator.toml: the admin address of every server, and the secret for controls.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "apps/admin/operator_credential.h"
#include "control/server_name.h"
#include "drivers/config_file/config_table.h"

namespace fogrelay::admin {

struct AdminEndpoint {
  ServerName name;
  Address address;  // Unset if the host name has no address.
};

// For example "edge 3 (192.0.2.1:7102)".
[[nodiscard]] std::string format_endpoint(const AdminEndpoint& endpoint);

struct OperatorConfig {
  std::vector<AdminEndpoint> endpoints;  // Origins, each site's two servers, and packagers.
  // Throws ConfigError. Only signed requests call it, so other commands need no access to the
  // secret.
  std::function<OperatorCredential()> read_control_secret;
  Address dashboard_address = Address::from_ipv4(0x7f000001, 8090);
  std::filesystem::path dashboard_state_directory;
  std::string video_url;  // Empty if the operations page shows no video.
};

// Throws ConfigError, also for an unknown key.
[[nodiscard]] OperatorConfig read_operator_config(const config_file::ConfigTable& table);
// The inverse of read_operator_config, for a secret that is stored at `control_secret_path`.
[[nodiscard]] std::string format_operator_config(const std::vector<AdminEndpoint>& endpoints,
                                                 std::string_view control_secret_path);

}  // namespace fogrelay::admin
