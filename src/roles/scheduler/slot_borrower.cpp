#include "roles/scheduler/slot_borrower.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace fogrelay::scheduler {
namespace {

constexpr Duration min_request_interval = 100ms;
constexpr Duration demand_duration =
    3s;  // The free slots should last this long at the recent rate.
constexpr Duration loan_setup_duration = 700ms;  // Four round trips.
constexpr double reserve_ratio = 0.15;  // Of the needed slots: for extra stripes and failures.
// If this many nodes have a free slot, further nodes would not help a player that lacks stripes.
constexpr double sufficient_node_count = 2 * max_stripes_per_player;
constexpr double min_isp_demand = 0.1;

bool contains_group(GroupRange groups, std::size_t group) {
  return group >= groups.first && group <= groups.last;
}

std::uint32_t round_up(double count) { return static_cast<std::uint32_t>(std::ceil(count)); }

}  // namespace

void SlotBorrower::record_demand(TimePoint now, GroupRange groups,
                                 std::optional<std::uint32_t> isp_id, std::size_t granted_count,
                                 std::size_t missing_count) {
  Demand& demand = demands_.at(groups.first);
  demand.last_group = groups.last;
  demand.missing_count += static_cast<double>(missing_count);
  demand.max_missing_count = std::max(demand.max_missing_count, static_cast<double>(missing_count));
  const bool is_due = now - request_time_ >= min_request_interval;
  if (is_due) {
    const double decay = std::exp(-to_seconds(now - request_time_) / to_seconds(demand_duration));
    for (Demand& other : demands_) other.recent_count *= decay;
    for (double& count : std::views::values(isp_demands_)) count *= decay;
    std::erase_if(isp_demands_, [](const auto& entry) { return entry.second < min_isp_demand; });
  }
  demand.recent_count += static_cast<double>(granted_count);
  if (isp_id) isp_demands_[*isp_id] += static_cast<double>(granted_count + missing_count);
  if (is_due) request_loans(now);
}

void SlotBorrower::request_loans(TimePoint now) {
  request_time_ = now;
  std::erase_if(pending_loans_, [&](const PendingLoan& loan) { return now >= loan.end_time; });
  // The narrowest ranges come first, because their nodes also serve the wider ones.
  for (std::size_t first = demands_.size(); first-- > 0;) {
    const Demand& demand = demands_.at(first);
    if (demand.recent_count + demand.missing_count >= 1)
      request_shortfall(now, compute_shortfall({first, demand.last_group}));
  }
  for (Demand& demand : demands_) demand.missing_count = demand.max_missing_count = 0;
}

LenderDirectory::Shortfall SlotBorrower::compute_shortfall(GroupRange groups) const {
  double slot_count = 0;
  double free_count = 0;
  double node_count = 0;  // With a free slot.
  double demand_count = 0;
  for (std::size_t group = groups.first; group <= groups.last; ++group) {
    const FogPool::Totals& totals = pool_.get_group_totals(group);
    slot_count += static_cast<double>(totals.slot_count);
    free_count += static_cast<double>(totals.free_count);
    node_count += static_cast<double>(totals.node_count - totals.full_node_count);
    demand_count += demands_.at(group).recent_count + demands_.at(group).missing_count;
  }
  const double max_missing_count = demands_.at(groups.first).max_missing_count;
  LenderDirectory::Shortfall shortfall{
      .first_group = groups.first,
      .last_group = groups.last,
      .urgent_slot_count = demand_count - free_count,
      .node_count = node_count < sufficient_node_count ? max_missing_count : 0,
      .free_fraction = free_count / std::max(slot_count, 1.0)};
  for (const PendingLoan& loan : pending_loans_) {
    if (!contains_group(groups, loan.groups.first)) continue;
    shortfall.urgent_slot_count -= loan.slot_count;
    shortfall.node_count -= loan.node_count;
  }
  shortfall.slot_count = shortfall.urgent_slot_count + reserve_ratio * (slot_count - free_count);
  return shortfall;
}

void SlotBorrower::request_shortfall(TimePoint now, LenderDirectory::Shortfall shortfall) {
  if ((shortfall.slot_count <= 0 && shortfall.node_count <= 0) ||
      !lenders_.has_lender(now, shortfall)) {
    return;
  }
  const GroupRange groups{shortfall.first_group, shortfall.last_group};
  std::map<std::uint32_t, double> isp_free_counts;
  pool_.visit_nodes([&](const FogEntry& entry) {
    if (!contains_group(groups, entry.get_group())) return;
    if (entry.location.isp_id) isp_free_counts[*entry.location.isp_id] += entry.get_free_count();
    if (!entry.lender_site_id || !entry.is_lendable()) return;
    GroupSupply& borrowed = shortfall.borrowed_supplies[*entry.lender_site_id];
    ++borrowed.node_count;
    borrowed.free_count += entry.get_free_count();
  });
  const std::map<std::uint32_t, double> isp_shares =
      compute_isp_shares(isp_free_counts, std::max(shortfall.slot_count, 1.0));
  for (const LenderDirectory::Loan& loan :
       lenders_.plan_loans(now, shortfall, pool_.make_report())) {
    LoanRequest request{.borrower_site_id = site_id_,
                        .first_group = static_cast<std::uint32_t>(groups.first),
                        .last_group = static_cast<std::uint32_t>(groups.last),
                        .node_count = round_up(loan.node_count),
                        .slot_count = round_up(loan.slot_count)};
    for (const auto& [isp_id, share] : isp_shares)
      request.isp_demands.push_back({isp_id, round_up(share * loan.expected_slot_count)});
    std::ranges::stable_sort(request.isp_demands, std::greater{}, &IspDemand::slot_count);
    request.isp_demands.resize(std::min(request.isp_demands.size(), max_isp_demand_count));
    send_request_(now, loan.site_id, request);
    ++request_count_;
    pending_loans_.push_back(
        {now + loan_setup_duration, groups, loan.expected_slot_count, loan.expected_node_count});
  }
}

std::map<std::uint32_t, double> SlotBorrower::compute_isp_shares(
    const std::map<std::uint32_t, double>& free_counts, double slot_count) const {
  const auto sum_values = [](const std::map<std::uint32_t, double>& counts) {
    double sum = 0;
    for (const double count : std::views::values(counts)) sum += count;
    return sum;
  };
  const double slots_per_demand =
      (sum_values(free_counts) + slot_count) / std::max(sum_values(isp_demands_), 1.0);
  std::map<std::uint32_t, double> shares;
  for (const auto& [isp_id, demand] : isp_demands_) {
    const auto free = free_counts.find(isp_id);
    const double deficit =
        demand * slots_per_demand - (free == free_counts.end() ? 0 : free->second);
    if (deficit > 0) shares[isp_id] = deficit;
  }
  const double deficit_sum = sum_values(shares);
  for (double& share : std::views::values(shares)) share /= deficit_sum;
  return shares;
}

}  // namespace fogrelay::scheduler
