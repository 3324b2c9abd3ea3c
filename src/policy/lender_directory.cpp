#include "policy/lender_directory.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::inline policy {
namespace {

// The share of its further slots that a pool of average utilization lends. Without it, the first
// players of a site without fog nodes would be spread over the whole country.
constexpr double surplus_tolerance = 0.05;
constexpr double max_idle_utilization = 0.8;

// A lender's share of free slots must exceed the borrower's by these two, or pools that fill up
// together would all borrow from each other.
constexpr double min_free_ratio = 1.5;
constexpr double min_free_difference = 0.02;

double get_pool_utilization(const PoolReport& report) {
  return static_cast<double>(report.needed_count) /
         std::max(static_cast<double>(report.slot_count), 1.0);
}

}  // namespace

void LenderDirectory::set_sites(const std::vector<std::uint32_t>& site_ids) {
  std::set<std::uint32_t> new_ids{site_ids.begin(), site_ids.end()};
  std::erase_if(pools_, [&](const Pool& pool) { return new_ids.erase(pool.site_id) == 0; });
  for (const std::uint32_t site_id : new_ids) pools_.push_back({site_id});
}

void LenderDirectory::update_pool(std::uint32_t site_id, PoolReport report, Duration rtt,
                                  TimePoint expiry_time) {
  const auto pool = std::ranges::find(pools_, site_id, &Pool::site_id);
  if (pool == pools_.end()) return;
  *pool = {site_id, std::min(pool->distance, rtt), expiry_time, pool->request_time,
           std::move(report)};
  std::rotate(std::ranges::upper_bound(pools_.begin(), pool, pool->distance, {}, &Pool::distance),
              pool, pool + 1);
}

bool LenderDirectory::has_lender(TimePoint now, const Shortfall& shortfall) const {
  return std::ranges::any_of(
      pools_, [&](const Pool& pool) { return find_supply(now, pool, shortfall).has_value(); });
}

std::vector<LenderDirectory::Loan> LenderDirectory::plan_loans(TimePoint now, Shortfall shortfall,
                                                               const PoolReport& own_report) {
  const double mean_utilization = get_utilization(now, own_report);
  const double surplus_limit = mean_utilization + surplus_tolerance * (1 - mean_utilization);
  std::vector<Loan> loans;
  for (const bool takes_only_surplus : {true, false}) {
    for (Pool& pool : pools_) {
      if (loans.size() == max_loan_count) break;
      const std::optional<Supply> supply = find_supply(now, pool, shortfall);
      if (!supply) continue;
      const double utilization = get_pool_utilization(pool.report);
      const double surplus_count =
          (1 - utilization / surplus_limit) * supply->slot_count - supply->lent_free_count;
      if (takes_only_surplus && surplus_count <= 0) continue;
      const double demand_count = takes_only_surplus ? std::min(shortfall.slot_count, surplus_count)
                                  : utilization < max_idle_utilization
                                      ? shortfall.slot_count
                                      : shortfall.urgent_slot_count;
      const double node_size = supply->free_count / supply->node_count;
      // What one loan cannot have must remain in `shortfall`, for the next pools.
      const double max_node_count = std::min<double>(supply->node_count, max_lent_node_count);
      const double max_slot_count = std::min(supply->free_count, node_size * max_lent_node_count);
      Loan loan{.site_id = pool.site_id,
                .slot_count = std::clamp(demand_count, 0.0, max_slot_count),
                .node_count = std::clamp(shortfall.node_count, 0.0, max_node_count)};
      if (loan.slot_count == 0 && loan.node_count == 0) continue;
      loan.expected_node_count = std::ceil(std::max(loan.node_count, loan.slot_count / node_size));
      loan.expected_slot_count = loan.expected_node_count * node_size;
      shortfall.slot_count -= loan.expected_slot_count;
      shortfall.urgent_slot_count -= loan.expected_slot_count;
      shortfall.node_count -= loan.expected_node_count;
      pool.request_time = now;
      loans.push_back(loan);
    }
  }
  return loans;
}

std::optional<LenderDirectory::Supply> LenderDirectory::find_supply(TimePoint now, const Pool& pool,
                                                                    const Shortfall& shortfall) {
  if (now >= pool.expiry_time || now - pool.request_time < min_request_interval ||
      shortfall.last_group >= pool.report.groups.size()) {
    return std::nullopt;
  }
  Supply supply;
  for (std::size_t index = shortfall.first_group; index <= shortfall.last_group; ++index) {
    const GroupSupply& group = pool.report.groups[index];
    supply.node_count += group.node_count;
    supply.free_count += group.free_count;
    supply.lent_free_count += group.lent_free_count;
    supply.slot_count += group.slot_count;
  }
  if (shortfall.node_count <= 0 &&
      supply.free_count <=
          (min_free_ratio * shortfall.free_fraction + min_free_difference) * supply.slot_count) {
    return std::nullopt;
  }
  if (const GroupSupply* borrowed = find_value(shortfall.borrowed_supplies, pool.site_id)) {
    supply.node_count -= borrowed->node_count;
    supply.free_count -= borrowed->free_count;
  }
  return supply.node_count > 0 && supply.free_count > 0 ? std::optional{supply} : std::nullopt;
}

std::map<std::uint32_t, Duration> LenderDirectory::list_distances() const {
  std::map<std::uint32_t, Duration> distances;
  for (const Pool& pool : pools_) {
    if (pool.distance != Duration::max()) distances[pool.site_id] = pool.distance;
  }
  return distances;
}

std::size_t LenderDirectory::count_silent_pools(TimePoint now) const {
  return static_cast<std::size_t>(
      std::ranges::count_if(pools_, [&](const Pool& pool) { return now >= pool.expiry_time; }));
}

double LenderDirectory::get_utilization(TimePoint now, const PoolReport& own_report) const {
  auto slot_count = static_cast<double>(own_report.slot_count);
  auto needed_count = static_cast<double>(own_report.needed_count);
  for (const Pool& pool : pools_) {
    if (now >= pool.expiry_time) continue;
    slot_count += static_cast<double>(pool.report.slot_count);
    needed_count += static_cast<double>(pool.report.needed_count);
  }
  return needed_count / std::max(slot_count, 1.0);
}

}  // namespace fogrelay::inline policy
