// Borrows fog nodes from other schedulers before the pool's free slots run out.
#pragma once

#include <deque>
#include <map>

#include "policy/lender_directory.h"
#include "roles/scheduler/fog_pool.h"

namespace fogrelay::scheduler {

// A borrowed node registers here too, so its liveness, tickets, introductions and reputation work
// as those of any other node. See journal/lending-nodes.md.
class SlotBorrower {
 public:
  using RequestSender =
      std::function<void(TimePoint now, std::uint32_t lender_site_id, const LoanRequest& request)>;

  // The references must outlive *this.
  SlotBorrower(std::uint32_t site_id, const FogPool& pool, LenderDirectory& lenders,
               RequestSender send_request)
      : site_id_(site_id), pool_(pool), lenders_(lenders), send_request_(std::move(send_request)) {}

  // Call for each answer to a player that can use `groups`. It has received `granted_count` of its
  // needed stripes, and lacks `missing_count`.
  void record_demand(TimePoint now, GroupRange groups, std::optional<std::uint32_t> isp_id,
                     std::size_t granted_count, std::size_t missing_count);
  // True while requested nodes may be about to register.
  [[nodiscard]] bool has_pending_loans(TimePoint now) const {
    return !pending_loans_.empty() && now < pending_loans_.back().end_time;
  }
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }

 private:
  // Of the players whose GroupRange starts at one group.
  struct Demand {
    std::size_t last_group = 0;
    double recent_count = 0;   // Granted stripes. It decays.
    double missing_count = 0;  // These two are since the last call of request_loans.
    double max_missing_count = 0;
  };
  struct PendingLoan {
    TimePoint end_time;
    GroupRange groups;
    double slot_count = 0;
    double node_count = 0;
  };
  void request_loans(TimePoint now);
  [[nodiscard]] LenderDirectory::Shortfall compute_shortfall(GroupRange groups) const;
  void request_shortfall(TimePoint now, LenderDirectory::Shortfall shortfall);
  // Each ISP's share of `slot_count` further slots, so that the free slots follow the demand.
  [[nodiscard]] std::map<std::uint32_t, double> compute_isp_shares(
      const std::map<std::uint32_t, double>& free_counts, double slot_count) const;

  std::uint32_t site_id_;
  const FogPool& pool_;
  LenderDirectory& lenders_;
  RequestSender send_request_;
  std::array<Demand, candidate_group_count> demands_;
  std::map<std::uint32_t, double> isp_demands_;  // Decaying stripe counts, by ISP id.
  std::deque<PendingLoan> pending_loans_;
  TimePoint request_time_ = infinite_past;  // Of the last call of request_loans.
  std::uint64_t request_count_ = 0;
};

}  // namespace fogrelay::scheduler
