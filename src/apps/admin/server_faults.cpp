#include "apps/admin/server_faults.h"

#include <algorithm>

namespace fogrelay::admin {

std::set<std::uint32_t> find_unannounced_sites(const std::vector<ServerReply>& replies) {
  // A server that is catching up may only lack the announcement itself.
  const ServerStatus* oldest = nullptr;
  for (const auto& [endpoint, status, error] : replies) {
    if (!status || status->site_ids.empty() || status->get_metric("controls_catching_up") > 0)
      continue;
    if (oldest == nullptr || status->site_list_version < oldest->site_list_version)
      oldest = &*status;
  }
  std::set<std::uint32_t> site_ids;
  for (const ServerReply& reply : replies) {
    const auto [role, id] = reply.endpoint.name;
    const bool is_of_site = role == Role::edge || role == Role::scheduler;
    if (is_of_site && oldest != nullptr && !oldest->site_ids.contains(id)) site_ids.insert(id);
  }
  return site_ids;
}

}  // namespace fogrelay::admin
