#include "apps/cli/match_command.h"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "apps/admin/match_controls.h"
#include "apps/admin/match_summary.h"
#include "apps/cli/control_request.h"
#include "apps/cli/operator_options.h"
#include "drivers/posix/clock.h"

namespace fogrelay::cli {
namespace {

using enum ControlAction;
using Replies = std::vector<admin::ServerReply>;

constexpr Duration commit_timeout = 5s;  // It includes a failover.
constexpr Duration commit_poll_interval = 50ms;
// An encoder takes over at its first keyframe after 2 s, and keyframes may be 12 s apart.
constexpr Duration switch_timeout = 15s;
constexpr Duration switch_poll_interval = 200ms;

bool is_origin(const admin::ServerStatus& status) { return status.name.role == Role::origin; }

bool has_status(const admin::ServerReply& reply) { return reply.status.has_value(); }

Replies fetch_origin_statuses(const admin::OperatorConfig& config) {
  return admin::fetch_statuses(list_origins(config), admin_request_timeout, is_origin);
}

// One standby may have missed a boundary, so its committed serial may be an old one.
bool has_current_serials(const Replies& replies) {
  std::size_t origin_count = 0;
  for (const admin::ServerReply& reply : replies) {
    if (!reply.status || !is_origin(*reply.status)) continue;
    if (reply.status->is_active || ++origin_count == 2) return true;
  }
  return false;
}

Replies fetch_current_serials(const admin::OperatorConfig& config) {
  std::size_t origin_count = 0;
  return admin::fetch_statuses(
      list_origins(config), admin_request_timeout,
      [&](const admin::ServerStatus& status) { return status.is_active || ++origin_count >= 2; });
}

// Returns false, and prints the cause, unless the active origin or two others report the record of
// `request`. `confirmations` are the servers' replies to it.
bool wait_for_commit(const admin::OperatorConfig& config, const ControlRequest& request,
                     const Replies& confirmations) {
  const std::string_view action_name = get_action_name(request.action);
  bool is_current = false;
  const auto read_match = [&](const Replies& replies) {
    is_current = has_current_serials(replies);
    admin::MatchSummary summary = admin::summarize_matches(replies);
    return summary.has_origin ? std::optional{summary.matches[request.stream_name]} : std::nullopt;
  };
  const TimePoint deadline = posix::get_monotonic_time() + commit_timeout;
  const std::uint32_t serial =
      admin::summarize_matches(confirmations).matches[request.stream_name].requested_serial;
  std::optional<admin::MatchStatus> match = read_match(confirmations);
  // An origin that cannot store the request still applies it.
  if (!match && serial > 0) match = read_match(fetch_current_serials(config));
  const auto is_committed = [&] { return is_current && match->committed_serial >= serial; };
  while (match && !is_committed() && posix::get_monotonic_time() < deadline) {
    std::this_thread::sleep_for(commit_poll_interval);
    match = read_match(fetch_current_serials(config));
  }
  if (match && is_committed()) {
    if (is_break({.serial = match->committed_serial}) == (request.action == end_match)) return true;
    fmt::print(stderr, "fogrelay: a later control has replaced {}, which is not in force\n",
               action_name);
  } else if (std::ranges::any_of(confirmations, has_status)) {
    fmt::print(stderr,
               "fogrelay: {} is pending: no origin has reported its record. It takes effect when "
               "the active origin commits it; `fogrelay status` shows that\n",
               action_name);
  } else {
    fmt::print(stderr,
               "fogrelay: no server confirmed {}. It is pending if one has received it; repeat the "
               "command\n",
               action_name);
  }
  return false;
}

// Returns false, and prints the cause, unless the encoder of `request` becomes the primary.
bool wait_for_encoder(const admin::OperatorConfig& config, const ControlRequest& request) {
  const TimePoint deadline = posix::get_monotonic_time() + switch_timeout;
  for (;; std::this_thread::sleep_for(switch_poll_interval)) {
    const Replies replies =
        admin::fetch_statuses(list_origins(config), admin_request_timeout,
                              [](const admin::ServerStatus& status) { return status.is_active; });
    const std::vector<EncoderStatus> encoders =
        admin::summarize_matches(replies).matches[request.stream_name].encoders;
    if (std::ranges::any_of(encoders, [&](const EncoderStatus& encoder) {
          return encoder.is_active && encoder.matches_address(request.encoder);
        })) {
      return true;
    }
    if (posix::get_monotonic_time() < deadline) continue;
    fmt::print(stderr,
               "fogrelay: {} is not the primary after {} s, and stays preferred until "
               "reset-encoder. The active origin has: {}\n",
               request.encoder, switch_timeout / 1s, admin::describe_encoders(encoders));
    return false;
  }
}

// Schedulers pass a control on to each other, so one silent scheduler delays nothing.
Replies deliver_fleet_request(const admin::OperatorConfig& config, ControlAction action) {
  return deliver_request(config, {.action = action}, [](const auto& /*status*/) { return true; });
}

// Of two commands that start a match and idle the fleet concurrently, at least one sees the other.
// Returns true if the fleet had to be woken.
bool wake_fleet_during_match(const admin::OperatorConfig& config) {
  std::set<Role> missing_roles{Role::origin, Role::scheduler};
  const auto completes_quorum = [&](const admin::ServerStatus& status) {
    missing_roles.erase(status.name.role);
    return missing_roles.empty();
  };
  if (!admin::is_fleet_idle_during_match(
          admin::fetch_statuses(config.endpoints, admin_request_timeout, completes_quorum))) {
    return false;
  }
  fmt::print(stderr, "fogrelay: a match is running, so the fleet must not idle\n");
  print_confirmations(config, wake_fleet, deliver_fleet_request(config, wake_fleet));
  return true;
}

// `requests` is the result of plan_match_control.
int change_match(const admin::OperatorConfig& config, const std::vector<ControlRequest>& requests) {
  const ControlRequest& request = requests.front();
  const ControlAction fleet_action = requests.back().action;
  std::future<Replies> fleet_delivery =
      std::async(request.action == start_match ? std::launch::async : std::launch::deferred,
                 deliver_fleet_request, std::cref(config), fleet_action);
  const Replies confirmations = deliver_request(config, request, is_origin);
  print_confirmations(config, request.action, confirmations);
  const bool is_committed = wait_for_commit(config, request, confirmations);
  if (is_committed) fmt::print("{}: committed\n", get_action_name(request.action));
  if (fleet_action == wake_fleet || (fleet_action == idle_fleet && is_committed)) {
    const Replies replies = fleet_delivery.get();
    print_confirmations(config, fleet_action, replies);
    if (std::ranges::none_of(replies, has_status)) {
      fmt::print(stderr, "fogrelay: no scheduler confirmed {0}; run `fogrelay control {0}`\n",
                 get_action_name(fleet_action));
    } else if (is_committed) {
      wake_fleet_during_match(config);
    }
  }
  return is_committed ? 0 : 1;
}

}  // namespace

int execute_match_control(const admin::OperatorConfig& config, const ControlRequest& request) {
  if (request.action == start_match || request.action == end_match)
    return change_match(config, admin::plan_match_control(request, fetch_origin_statuses(config)));
  const ControlRequest completed_request =
      admin::plan_match_control(request,
                                admin::fetch_statuses(config.endpoints, admin_request_timeout))
          .front();
  const int exit_code = send_request(config, completed_request);
  if (request.action == switch_encoder) {
    fmt::print("The preferred encoder is {}. To select another, add its address.\n",
               completed_request.encoder);
    return exit_code == 0 && wait_for_encoder(config, completed_request) ? 0 : 1;
  }
  return request.action == idle_fleet && wake_fleet_during_match(config) ? 1 : exit_code;
}

}  // namespace fogrelay::cli
