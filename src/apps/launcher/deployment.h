// Reads deployment.toml, which describes the machines of a production cluster.
#pragma once

#include "drivers/config_file/config_table.h"

namespace fogrelay::launcher {

struct Machine {
  std::string host;  // As in a URL: an IPv6 address has brackets.
  Address admin_ip;  // Without a port.
};

struct DeployedSite {
  std::uint32_t id = 0;
  Machine machine;
  double egress_mbps = 0;
};

struct Deployment {
  std::vector<Machine> origins;
  std::vector<DeployedSite> sites;
  std::vector<Machine> packagers;
  std::optional<Machine> enrolment;
  Settings settings;
  // TOML to pass on to the roles' files.
  std::string origin_text;
  std::string edge_text;
  std::string scheduler_text;
  std::string packager_text;
  std::string viewer_tokens_text;  // The entries of [viewer_tokens].
  bool has_input = false;          // origin_text sets the key "input".
  bool has_login_keys = false;     // viewer_tokens_text names a source of keys.
};

// Throws ConfigError, also for an unknown key. Only the roles check the text that is passed on.
[[nodiscard]] Deployment read_deployment(const config_file::ConfigTable& table);

}  // namespace fogrelay::launcher
