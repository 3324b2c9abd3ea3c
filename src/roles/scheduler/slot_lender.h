// Chooses the fog nodes that a scheduler lends to another.
#pragma once

#include "roles/scheduler/fog_pool.h"

namespace fogrelay::scheduler {

// Records the borrower at each node of the result. Prefers nodes of the requested ISPs, then nodes
// with few borrowers, and then those with the most free slots.
[[nodiscard]] std::vector<const FogEntry*> lend_nodes(FogPool& pool, const LoanRequest& request);

}  // namespace fogrelay::scheduler
