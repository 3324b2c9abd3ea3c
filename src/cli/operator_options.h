// What `status`, `control`, `drain` and `dashboard` share.
#pragma once

#include <filesystem>

#include "admin/admin_client.h"
#include "cli/commands.h"

namespace fogrelay {

inline constexpr Duration admin_request_timeout = 3s;

// Adds --config, which FOGRELAY_OPERATOR_CONFIG can replace.
void add_operator_config_option(CLI::App& command, std::filesystem::path& path);
// Throws ConfigError if `config` has no secret.
[[nodiscard]] Key256 get_control_secret(const OperatorConfig& config);
// Names each server that failed on standard error, and returns their number.
std::size_t print_failures(const std::vector<ServerReply>& replies);

}  // namespace fogrelay
