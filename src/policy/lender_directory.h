// Chooses the pools from which a scheduler borrows fog nodes.
#pragma once

#include <map>
#include <vector>

#include "wire/messages.h"

namespace fogrelay::inline policy {

// Each borrower costs a node a channel and its heartbeats.
inline constexpr std::size_t max_borrower_count = 3;
inline constexpr std::size_t max_isp_demand_count = 16;  // In one LoanRequest.

// A pool has a surplus while it is less utilized than all pools together. If the audience keeps its
// distribution as it grows, lending only that takes no slot from the pool's later players. See
// journal/pools.md.
class LenderDirectory {
 public:
  static constexpr std::size_t max_loan_count = 8;          // For one shortfall.
  static constexpr Duration min_request_interval = 1000ms;  // To one lender.
  // Of one loan. Each node costs the borrower a handshake, so this bounds the burst.
  static constexpr std::size_t max_lent_node_count = 256;

  // What a pool lacks in a range of PoolReport::groups. A count that is not positive means nothing.
  struct Shortfall {
    std::size_t first_group = 0;
    std::size_t last_group = 0;  // Inclusive.
    double slot_count = 0;
    double urgent_slot_count = 0;  // The part of slot_count that is no reserve.
    double node_count = 0;         // A player has lacked this many stripes.
    double free_fraction = 0;      // Of the borrower's slots.
    // By site id: the part of that pool's reported supply that the borrower already has.
    std::map<std::uint32_t, GroupSupply> borrowed_supplies;
  };
  struct Loan {
    std::uint32_t site_id = 0;
    double slot_count = 0;  // These two are the minimums to request.
    double node_count = 0;
    double expected_slot_count = 0;  // These two follow from the size of the lender's nodes.
    double expected_node_count = 0;
  };

  // Keeps the reports of the sites that remain.
  void set_sites(const std::vector<std::uint32_t>& site_ids);
  // The report counts until `expiry_time`. The least `rtt` of a site is its distance.
  void update_pool(std::uint32_t site_id, PoolReport report, Duration rtt, TimePoint expiry_time);

  // False if plan_loans would return nothing. It ignores Shortfall::borrowed_supplies.
  [[nodiscard]] bool has_lender(TimePoint now, const Shortfall& shortfall) const;
  // Takes the surplus of the nearest pools, then the slots of idle pools, and for urgent slots and
  // for nodes any free slots.
  [[nodiscard]] std::vector<Loan> plan_loans(TimePoint now, Shortfall shortfall,
                                             const PoolReport& own_report);
  // By site id, for the sites that have answered.
  [[nodiscard]] std::map<std::uint32_t, Duration> list_distances() const;
  [[nodiscard]] std::size_t count_silent_pools(TimePoint now) const;

 private:
  struct Pool {
    std::uint32_t site_id = 0;
    Duration distance = Duration::max();
    TimePoint expiry_time = infinite_past;
    TimePoint request_time = infinite_past;
    PoolReport report;
  };
  struct Supply {
    double node_count = 0;
    double free_count = 0;
    double lent_free_count = 0;
    double slot_count = 0;
  };
  // Returns nullopt unless the pool can reduce `shortfall`.
  [[nodiscard]] static std::optional<Supply> find_supply(TimePoint now, const Pool& pool,
                                                         const Shortfall& shortfall);
  // Of all pools with a current report.
  [[nodiscard]] double get_utilization(TimePoint now, const PoolReport& own_report) const;

  std::vector<Pool> pools_;  // The nearest first.
};

}  // namespace fogrelay::inline policy
