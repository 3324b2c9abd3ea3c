// Faults that show only when the statuses of several servers are compared.
#pragma once

#include <set>

#include "apps/admin/admin_client.h"

namespace fogrelay::admin {

// The sites of `replies` that another server's list of sites lacks, so that homes do not know them.
[[nodiscard]] std::set<std::uint32_t> find_unannounced_sites(
    const std::vector<ServerReply>& replies);

}  // namespace fogrelay::admin
