// `fogrelay drain`: moves the load off a site's servers, so that they can stop without a skip.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "apps/admin/cluster_summary.h"
#include "apps/admin/server_faults.h"
#include "apps/cli/operator_options.h"
#include "drivers/posix/clock.h"

namespace fogrelay::cli {
namespace {

constexpr Duration poll_interval = 200ms;
constexpr Duration conflict_timeout = 2s;  // For another command to release its reservation.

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
    return id == options.site_id && is_action_for_role(ControlAction::start_drain, role) &&
           (options.role_name.empty() || options.role_name == get_role_name(role));
  });
  if (targets.empty()) {
    throw std::invalid_argument(
        fmt::format("--site {} is not in the operator file", options.site_id));
  }
  return targets;
}

bool is_reserved(const admin::ServerReply& reply) {
  return admin::find_metric(reply, "drain_reserved") > 0;
}

// Returns the error if a target has no ready replacement. One that reports that it is not ready
// needs none, because its drain leaves as many ready servers as before. An edge that is current
// with an origin does need one: it admits viewers before it is ready.
std::optional<std::string> find_missing_replacement(
    const std::vector<admin::ServerReply>& replies,
    const std::vector<admin::AdminEndpoint>& targets) {
  const std::set<std::uint32_t> unannounced_ids = admin::find_unannounced_sites(replies);
  for (const admin::AdminEndpoint& target : targets) {
    const auto is_replacement = [&](const admin::ServerReply& reply) {
      return reply.endpoint.name.role == target.name.role &&
             reply.endpoint.name.id != target.name.id &&
             !unannounced_ids.contains(reply.endpoint.name.id) &&
             admin::get_health(reply) == admin::Health::ready && !is_reserved(reply);
    };
    const auto is_unready_target = [&](const admin::ServerReply& reply) {
      return reply.endpoint.name == target.name && reply.status &&
             admin::get_health(reply) != admin::Health::ready &&
             admin::find_metric(reply, "edge_origin_current") != 1;
    };
    if (std::ranges::none_of(replies, is_replacement) &&
        std::ranges::none_of(replies, is_unready_target)) {
      return fmt::format(
          "cannot drain {}: no other {} is ready to take its load{}",
          format_server_name(target.name), get_role_name(target.name.role),
          unannounced_ids.empty() ? "" : "; a new site counts after `fogrelay control set-sites`");
    }
  }
  return std::nullopt;
}

// Of two commands that see each other's reservation, the one with the higher site id fails.
std::optional<std::string> check_replacements(const admin::OperatorConfig& config,
                                              const std::vector<admin::AdminEndpoint>& targets) {
  const auto is_expected_to_fail = [&](const admin::ServerReply& reply) {
    return reply.endpoint.name.id > targets.front().name.id && is_reserved(reply);
  };
  const TimePoint deadline = posix::get_monotonic_time() + conflict_timeout;
  while (true) {
    const auto replies = admin::fetch_statuses(config.endpoints, admin_request_timeout);
    std::optional<std::string> error = find_missing_replacement(replies, targets);
    if (!error || std::ranges::none_of(replies, is_expected_to_fail) ||
        posix::get_monotonic_time() >= deadline) {
      return error;
    }
    std::this_thread::sleep_for(poll_interval);
  }
}

// Each command reserves its targets before it reads the statuses, so of two concurrent commands, at
// least one sees the other.
bool start_drain(const admin::OperatorConfig& config, const OperatorCredential& secret,
                 const std::vector<admin::AdminEndpoint>& targets) {
  const TimePoint deadline =
      posix::get_monotonic_time() + admin::drain_reservation_lifetime - 2 * admin_request_timeout;
  const auto send_query = [&, id = admin::generate_request_id()](const char* action) {
    return admin::send_query(targets, secret, {{"action", action}, {"request_id", id}},
                             admin_request_timeout, [](const auto&, const auto&) {});
  };
  std::vector<admin::ServerReply> failures = send_query("reserve-drain");
  std::vector<admin::AdminEndpoint> reserved_targets = targets;
  for (const admin::ServerReply& failure : failures) {
    std::erase_if(reserved_targets,
                  [&](const auto& target) { return target.name == failure.endpoint.name; });
  }
  std::optional<std::string> error = check_replacements(config, targets);
  if (posix::get_monotonic_time() > deadline) error = "the reservation of the drain has expired";
  if (error) {
    send_query("release-drain");
    throw std::runtime_error(*error);
  }
  const auto replies = admin::send_control(reserved_targets, secret, {ControlAction::start_drain},
                                           admin_request_timeout);
  return print_failures(failures) + print_failures(replies) == 0;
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
      if (admin::get_metric_value(reply.status->metrics, "deliveries_lack_copy") > 0) {
        fmt::print(stderr,
                   "fogrelay: the next site has not copied all delivery files of {}; you can "
                   "restart it, but remove it only once `drain` no longer prints this\n",
                   name);
      }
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
  const OperatorCredential secret = config.read_control_secret();
  const std::vector<admin::AdminEndpoint> targets = select_targets(config, options);
  const TimePoint deadline = posix::get_monotonic_time() + from_seconds(options.timeout_seconds);
  if (options.is_cancel) {
    // A server that has just been restarted may not listen yet.
    poll_statuses(targets, deadline, [](const auto& reply) { return reply.status.has_value(); });
    const ControlRequest request{ControlAction::cancel_drain};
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
