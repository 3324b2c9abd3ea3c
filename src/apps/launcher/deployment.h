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
  std::optional<std::uint32_t> parent_id;  // These two are as in Site.
  std::optional<std::uint32_t> scheduler_weight;
};

// What the table [viewer_tokens] says about the keys that verify viewer tokens.
enum class LoginKeySource : std::uint8_t {
  unset,
  generated_secret,    // It has only algorithm = "HS256".
  generated_key_pair,  // It has only algorithm = "ES256".
  operator_keys,       // It names a file or a URL.
};

struct Deployment {
  std::vector<Machine> origins;
  std::vector<DeployedSite> sites;
  std::vector<Machine> packagers;
  std::optional<Machine> enrolment;
  Settings settings{.edge_web_port = https_port};
  // TOML to pass on to the roles' files.
  std::string origin_text;
  std::string edge_text;
  std::string scheduler_text;
  std::string packager_text;
  std::string viewer_tokens_text;  // The entries of [viewer_tokens].
  bool has_input = false;          // origin_text sets the key "input".
  LoginKeySource login_key_source = LoginKeySource::unset;
};

// Throws ConfigError, also for an unknown key. Only the roles check the text that is passed on.
[[nodiscard]] Deployment read_deployment(const config_file::ConfigTable& table);

}  // namespace fogrelay::launcher
