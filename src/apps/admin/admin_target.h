// The calls that the admin server makes on a role. They must run on the role's thread.
#pragma once

#include <functional>

#include "apps/admin/server_status.h"
#include "drivers/posix/event_loop.h"

namespace fogrelay::admin {

// Returns JSON for the parameters of a signed query. It runs on the HTTP thread, or on that of
// AdminConfig::slow_actions.
using DocumentReader = std::function<std::string(const std::map<std::string, std::string>& query)>;

// The defaults suit fog nodes and players, which have metrics and health, and no controls.
struct AdminTarget {
  Role role;
  const Node& node;
  // For ReplicaConfig::apply_controls.
  std::function<void(const Controls& controls)> apply_controls = [](const Controls&) {};
  std::function<void(ServerStatus& status)> collect_role_status = [](ServerStatus&) {};
  std::map<std::string, DocumentReader> documents;  // By "/" and the action.
  // Called about every second with the ids of the site list in force.
  std::function<void(const std::set<std::uint32_t>& site_ids)> observe_sites = [](const auto&) {};
  // For ReplicaConfig::get_committed_matches.
  std::function<MatchTable()> get_committed_matches = [] { return MatchTable{}; };
  // For ControlReplica::set_history_time, and ReplicaConfig::handle_history_time.
  std::function<std::optional<std::uint64_t>()> find_history_time_s = [] { return std::nullopt; };
  std::function<void(ServerName name, std::uint64_t time_s)> handle_history_time =
      [](ServerName, std::uint64_t) {};
};

// Adds the role's state and metrics, and the metrics of `loop`, to `status`.
void collect_status(const AdminTarget& target, const posix::EventLoop& loop, ServerStatus& status);

}  // namespace fogrelay::admin
