// `fogrelay drain`: moves the load off a site's servers, so that they can stop without a skip.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "apps/admin/cluster_summary.h"
#include "apps/cli/operator_options.h"
#include "drivers/posix/clock.h"

namespace fogrelay::cli {
namespace {

constexpr Duration poll_interval = 200ms;
constexpr Duration conflict_timeout = 5s;  // For another operator's command to cancel its drain.

struct DrainOptions {
  std::filesystem::path config_path;
  std::uint32_t site_id = 0;
  std::string role_name;  // Empty: the edge and the scheduler.
  bool is_cancel = false;
  double timeout_seconds = 60;
};

std::vector<admin::AdminEndpoint> select_targets(const admin::OperatorConfig& config,
                                                 const DrainOptions& options) {
  std::vector<admin::AdminEndpoint> targets;
  std::ranges::copy_if(config.endpoints, std::back_inserter(targets), [&](const auto& endpoint) {
    const auto [role, id] = endpoint.name;
    return id == options.site_id &&
           admin::is_action_for_role(admin::ControlAction::start_drain, role) &&
           (options.role_name.empty() || options.role_name == get_role_name(role));
  });
  if (targets.empty()) {
    throw std::invalid_argument(
        fmt::format("--site {} is not in the operator file", options.site_id));
  }
  return targets;
}

// Returns the error if a target has no ready replacement.
std::optional<std::string> find_missing_replacement(
    const std::vector<admin::ServerReply>& replies,
    const std::vector<admin::AdminEndpoint>& targets) {
  for (const admin::AdminEndpoint& target : targets) {
    const auto is_replacement = [&](const admin::ServerReply& reply) {
      return reply.endpoint.name.role == target.name.role &&
             reply.endpoint.name.id != target.name.id &&
             admin::get_health(reply) == admin::Health::ready;
    };
    if (std::ranges::none_of(replies, is_replacement)) {
      return fmt::format("cannot drain {}: no other {} is ready to take its load",
                         admin::format_server_name(target.name), get_role_name(target.name.role));
    }
  }
  return std::nullopt;
}

// Each command checks again after its own request, so of two concurrent ones, at least one sees the
// other's drain. The one with the higher site id cancels first, which lets the other continue.
bool start_drain(const admin::OperatorConfig& config, const admin::OperatorCredential& secret,
                 const std::vector<admin::AdminEndpoint>& targets) {
  const auto initial_replies = admin::fetch_statuses(config.endpoints, admin_request_timeout);
  std::optional<std::string> error = find_missing_replacement(initial_replies, targets);
  if (error) throw std::runtime_error(*error);
  std::vector<admin::AdminEndpoint> ready_others;
  std::vector<admin::AdminEndpoint> new_targets;
  for (const admin::ServerReply& reply : initial_replies) {
    if (std::ranges::count(targets, reply.endpoint.name, &admin::AdminEndpoint::name) > 0) {
      if (!reply.status || !reply.status->controls.is_draining)
        new_targets.push_back(reply.endpoint);
    } else if (admin::get_health(reply) == admin::Health::ready &&
               admin::is_action_for_role(admin::ControlAction::start_drain,
                                         reply.endpoint.name.role)) {
      ready_others.push_back(reply.endpoint);
    }
  }
  const auto send_action = [&](const auto& endpoints, admin::ControlAction action) {
    return print_failures(
               admin::send_control(endpoints, secret, {action}, admin_request_timeout)) == 0;
  };
  const bool is_confirmed = send_action(targets, admin::ControlAction::start_drain);
  const auto is_expected_to_cancel = [&](const admin::ServerReply& reply) {
    return reply.endpoint.name.id > targets.front().name.id && reply.status &&
           reply.status->controls.is_draining;
  };
  const TimePoint deadline = posix::get_monotonic_time() + conflict_timeout;
  while (true) {
    const auto replies = admin::fetch_statuses(ready_others, admin_request_timeout);
    error = find_missing_replacement(replies, targets);
    if (!error) return is_confirmed;
    if (std::ranges::none_of(replies, is_expected_to_cancel) ||
        posix::get_monotonic_time() >= deadline) {
      break;
    }
    std::this_thread::sleep_for(poll_interval);
  }
  const bool is_cancelled = send_action(new_targets, admin::ControlAction::cancel_drain);
  throw std::runtime_error(*error + (is_cancelled ? "" : "; run the command with --cancel"));
}

// Returns the first replies that all satisfy `predicate`, or the last ones before `deadline`.
std::vector<admin::ServerReply> poll_statuses(
    const std::vector<admin::AdminEndpoint>& targets, TimePoint deadline,
    const std::function<bool(const admin::ServerReply&)>& predicate) {
  while (true) {
    auto replies = admin::fetch_statuses(targets, admin_request_timeout);
    if (std::ranges::all_of(replies, predicate) || posix::get_monotonic_time() >= deadline)
      return replies;
    std::this_thread::sleep_for(poll_interval);
  }
}

bool wait_for_health(const std::vector<admin::AdminEndpoint>& targets, admin::Health expected,
                     TimePoint deadline) {
  const auto is_expected = [&](const admin::ServerReply& reply) {
    return admin::get_health(reply) == expected;
  };
  const auto replies = poll_statuses(targets, deadline, is_expected);
  for (const admin::ServerReply& reply : replies) {
    const std::string name = admin::format_endpoint(reply.endpoint);
    if (is_expected(reply)) {
      fmt::print("{} is {}\n", name, admin::get_health_name(expected));
    } else {
      fmt::print(stderr, "fogrelay: {} is {} at the timeout, expected {}\n", name,
                 admin::get_health_name(admin::get_health(reply)),
                 admin::get_health_name(expected));
    }
  }
  return std::ranges::all_of(replies, is_expected);
}

int run_drain(const DrainOptions& options) {
  const admin::OperatorConfig config =
      admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path));
  const admin::OperatorCredential secret = config.read_control_secret();
  const std::vector<admin::AdminEndpoint> targets = select_targets(config, options);
  const TimePoint deadline = posix::get_monotonic_time() + from_seconds(options.timeout_seconds);
  if (options.is_cancel) {
    // A server that has just been restarted may not listen yet.
    poll_statuses(targets, deadline, [](const auto& reply) { return reply.status.has_value(); });
    const admin::ControlRequest request{admin::ControlAction::cancel_drain};
    if (print_failures(admin::send_control(targets, secret, request, admin_request_timeout)) > 0)
      return 1;
  } else if (!start_drain(config, secret, targets)) {
    return 1;
  }
  const admin::Health expected = options.is_cancel ? admin::Health::ready : admin::Health::drained;
  return wait_for_health(targets, expected, deadline) ? 0 : 1;
}

}  // namespace

void add_drain_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<DrainOptions>();
  CLI::App* command = app.add_subcommand(
      "drain", "Move the load off a site's servers, and wait until they can stop without a skip");
  add_operator_config_option(*command, options->config_path);
  command->add_option("--site", options->site_id, "The site id")->required();
  command->add_option("--role", options->role_name, "One of the site's servers; default: both")
      ->transform(CLI::IsMember({"edge", "scheduler"}, CLI::ignore_case));
  command->add_flag(
      "--cancel", options->is_cancel,
      "End the drain, which outlasts a restart, and wait until the servers are ready");
  command->add_option("--timeout-s", options->timeout_seconds, "Exit with 1 after this time")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  command->callback([options, &exit_code] { exit_code = run_drain(*options); });
}

}  // namespace fogrelay::cli
