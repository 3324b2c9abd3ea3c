#include "roles/scheduler/slot_lender.h"

#include <algorithm>

#include "policy/lender_directory.h"

namespace fogrelay::scheduler {
namespace {

std::vector<const FogEntry*> list_candidates(const FogPool& pool, const LoanRequest& request) {
  std::vector<const FogEntry*> candidates;
  pool.visit_nodes([&](const FogEntry& entry) {
    if (!entry.lender_site_id && entry.is_lendable() && entry.get_group() >= request.first_group &&
        entry.get_group() <= request.last_group &&
        std::ranges::count(entry.borrower_site_ids, request.borrower_site_id) == 0) {
      candidates.push_back(&entry);
    }
  });
  std::ranges::sort(candidates, {}, [](const FogEntry* entry) {
    return std::tuple{entry->borrower_site_ids.size(), ~entry->get_free_count(), entry->node_id};
  });
  return candidates;
}

}  // namespace

std::vector<const FogEntry*> lend_nodes(FogPool& pool, const LoanRequest& request) {
  if (request.isp_demands.size() > max_isp_demand_count) return {};
  std::vector<const FogEntry*> candidates = list_candidates(pool, request);
  std::vector<IspDemand> isp_demands = request.isp_demands;
  std::vector<const FogEntry*> lent_nodes;
  std::uint64_t slot_count = 0;
  for (const bool needs_isp : {true, false}) {
    for (const FogEntry*& entry : candidates) {
      if (lent_nodes.size() == LenderDirectory::max_lent_node_count ||
          (lent_nodes.size() >= request.node_count && slot_count >= request.slot_count)) {
        break;
      }
      if (entry == nullptr) continue;
      if (needs_isp) {
        const auto demand =
            std::ranges::find(isp_demands, entry->location.isp_id, &IspDemand::isp_id);
        if (demand == isp_demands.end() || demand->slot_count == 0) continue;
        demand->slot_count -= std::min(demand->slot_count, entry->get_free_count());
      }
      slot_count += entry->get_free_count();
      lent_nodes.push_back(std::exchange(entry, nullptr));
    }
  }
  for (const FogEntry* entry : lent_nodes)
    pool.add_borrower(entry->node_id, request.borrower_site_id);
  return lent_nodes;
}

}  // namespace fogrelay::scheduler
