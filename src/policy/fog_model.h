// Predicts what schedulers make of a supply's fog nodes. Amounts are in stripes of the highest
// rendition. See journal/planner.md.
#pragma once

#include <array>
#include <numeric>
#include <span>

#include "policy/supply_model.h"

namespace fogrelay::inline policy {

using ByReachability = std::array<double, reachability_count>;

[[nodiscard]] inline double sum_counts(std::span<const double> counts) {
  return std::reduce(counts.begin(), counts.end());
}

struct FogAssignment {
  double needed_count = 0;
  double revocable_count = 0;
  bool issues_extras = false;  // The next join gets more stripes than it needs.
};

// What a paced sender with a limit of `limit_mbps` sustains.
[[nodiscard]] ByteRate get_link_rate(double limit_mbps);

class FogModel {
 public:
  FogModel(const Supply& supply, ByteRate stripe_rate);

  [[nodiscard]] double count_slots() const;
  [[nodiscard]] double get_cut_excess() const { return cut_excess_; }
  // Both `demands` are by the viewers' reachability.
  [[nodiscard]] double count_feeds(const ByReachability& demands) const;
  [[nodiscard]] FogAssignment assign_stripes(const ByReachability& demands) const;

 private:
  void widen_reachable_nodes(const std::vector<ViewerClass>& viewer_classes);
  [[nodiscard]] double count_usable_symmetric_slots(const ByReachability& demands) const;

  double pool_count_;
  double easy_viewer_share_;  // Of the viewers that use fog nodes.
  double extra_ratio_;        // Of a player's extra stripes to its needed ones.
  ByReachability slot_counts_{};
  ByReachability pool_stripe_counts_{};  // The stripes that the nodes of the mean pool hold.
  // By the viewers' reachability: the stripes that the first such viewer adds to a pool.
  ByReachability added_stripe_counts_{};
  double cut_excess_ = 0;
};

}  // namespace fogrelay::inline policy
