// `fogrelay preflight`: checks, without changing anything, that the cluster is ready for a match.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "apps/admin/kickoff_checks.h"
#include "apps/cli/operator_options.h"

namespace fogrelay::cli {
namespace {

using admin::CheckResult;

struct PreflightOptions {
  std::filesystem::path config_path;
  admin::ExpectedAudience audience;
};

// Reads a document that needs the same credential as a control.
admin::KickoffCheck check_credential(const admin::OperatorConfig& config,
                                     const std::vector<admin::ServerReply>& replies) {
  std::vector<admin::AdminEndpoint> endpoints;
  for (const admin::ServerReply& reply : replies) {
    // A packager takes no request of an operator.
    if (reply.status && reply.endpoint.name.role != Role::packager)
      endpoints.push_back(reply.endpoint);
  }
  if (endpoints.empty()) return {CheckResult::failed, "No server can check the credential."};
  try {
    const std::vector<admin::ServerReply> failures =
        admin::fetch_documents(endpoints, config.read_control_secret(), "/full_status",
                               admin_request_timeout, [](const auto&, const auto&) {});
    if (failures.empty()) return {CheckResult::passed, "The servers accept the credential."};
    return {CheckResult::failed,
            fmt::format("{} of {} servers refuse the credential, such as {}: {}.", failures.size(),
                        endpoints.size(), format_endpoint(failures.front().endpoint),
                        failures.front().error)};
  } catch (const config_file::ConfigError& error) {
    return {CheckResult::failed, fmt::format("The credential is unusable: {}.", error.what())};
  }
}

int run_preflight(const PreflightOptions& options) {
  const double fraction = options.audience.edge_only_fraction;
  if (std::isnan(fraction)) throw std::invalid_argument{"--edge-only-fraction must be from 0 to 1"};
  const admin::OperatorConfig config =
      admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path));
  const auto replies = admin::fetch_statuses(config.endpoints, admin_request_timeout);
  std::vector<admin::KickoffCheck> checks = admin::run_kickoff_checks(replies, options.audience);
  checks.push_back(check_credential(config, replies));
  std::ranges::stable_sort(checks, {}, &admin::KickoffCheck::result);
  constexpr std::array labels{"ok", "note", "FAILED"};
  for (const auto& [result, text] : checks)
    fmt::print("{:<8}{}\n", labels.at(static_cast<std::size_t>(result)), text);
  const auto failure_count =
      std::ranges::count(checks, CheckResult::failed, &admin::KickoffCheck::result);
  fmt::print("\n{}\n", failure_count == 0
                           ? "Ready for kickoff."
                           : fmt::format("Not ready: {} of the checks failed.", failure_count));
  return failure_count == 0 ? 0 : 1;
}

}  // namespace

void add_preflight_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<PreflightOptions>();
  CLI::App* command = app.add_subcommand(
      "preflight", "Check the cluster before kickoff; exit with 1 if the match would suffer");
  add_operator_config_option(*command, options->config_path);
  command
      ->add_option("--viewers", options->audience.viewer_count,
                   "The expected audience; default: the cluster's forecast")
      ->check(CLI::Range(1U, UINT32_MAX));
  command
      ->add_option("--edge-only-fraction", options->audience.edge_only_fraction,
                   "The share of viewers that cannot use fog nodes")
      ->check(CLI::Range(0.0, 1.0));
  command->callback([options, &exit_code] { exit_code = run_preflight(*options); });
}

}  // namespace fogrelay::cli
