#include "apps/cli/operator_options.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

namespace fogrelay::cli {

void add_operator_config_option(CLI::App& command, std::filesystem::path& path) {
  command.add_option("--config", path, "The operator file, which lists the admin addresses")
      ->envname("FOGRELAY_OPERATOR_CONFIG")
      ->type_name("FILE")
      ->default_val("/etc/fogrelay/operator.toml");
}

std::size_t print_failures(const std::vector<admin::ServerReply>& replies) {
  std::size_t failure_count = 0;
  for (const admin::ServerReply& reply : replies) {
    if (reply.status) continue;
    ++failure_count;
    fmt::print(stderr, "fogrelay: {} failed: {}\n", admin::format_endpoint(reply.endpoint),
               reply.error);
  }
  return failure_count;
}

std::size_t print_unlisted_sites(const admin::OperatorConfig& config,
                                 const std::vector<admin::ServerReply>& replies) {
  const std::set<std::uint32_t> ids = admin::find_unlisted_sites(config.endpoints, replies);
  if (!ids.empty()) {
    fmt::print(stderr, "fogrelay: the operator file is outdated: it lacks the site ids {}\n",
               fmt::join(ids, ", "));
  }
  return ids.size();
}

}  // namespace fogrelay::cli
