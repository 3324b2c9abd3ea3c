// What `status`, `control`, `drain` and `dashboard` share.
#pragma once

#include <filesystem>

#include "apps/admin/admin_client.h"
#include "apps/cli/commands.h"

namespace fogrelay::cli {

inline constexpr Duration admin_request_timeout = 3s;

// Adds --config, which defaults to $FOGRELAY_OPERATOR_CONFIG and then to the package's file.
void add_operator_config_option(CLI::App& command, std::filesystem::path& path);
// Names each server that failed on standard error, and returns their number.
std::size_t print_failures(const std::vector<admin::ServerReply>& replies);
// Names the sites that the servers of `replies` have and `config` lacks on standard error, and
// returns their number.
std::size_t print_unlisted_sites(const admin::OperatorConfig& config,
                                 const std::vector<admin::ServerReply>& replies);

}  // namespace fogrelay::cli
