// Faults of single servers: in their own state, or in comparison with the other servers.
#pragma once

#include <functional>
#include <set>

#include "apps/admin/cluster_problems.h"

namespace fogrelay::admin {

struct ServerFault {
  std::string_view title;
  std::string_view detail;
  std::function<bool(const ServerReply& reply)> is_affected;
  ProblemSeverity severity = ProblemSeverity::warning;
  std::string_view topic = "servers";
};

// Includes the faults that affect none of `replies`.
[[nodiscard]] std::vector<ServerFault> list_server_faults(const std::vector<ServerReply>& replies);
// The sites of `replies` that another server's list of sites lacks, so that homes do not know them.
[[nodiscard]] std::set<std::uint32_t> find_unannounced_sites(
    const std::vector<ServerReply>& replies);
// The servers of `role` that have not had the most common controls within control_propagation_time.
[[nodiscard]] std::set<std::uint32_t> find_servers_with_other_controls(
    const std::vector<ServerReply>& replies, Role role);

}  // namespace fogrelay::admin
