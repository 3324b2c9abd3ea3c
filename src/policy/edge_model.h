// Predicts what a given audience commits the edges to. See journal/planner.md.
#pragma once

#include "policy/fog_model.h"
#include "policy/rendition_mix.h"

namespace fogrelay::inline policy {

// Viewers by their index in Supply::viewer_classes, and then by rendition, highest first.
using ViewerCounts = std::vector<std::vector<double>>;

// All rates are sums over all edges.
class EdgeModel {
 public:
  // `supply` must outlive *this.
  explicit EdgeModel(const Supply& supply);

  // `arrived_count` includes the viewers that wait.
  [[nodiscard]] EdgeBudget get_budget(const ViewerCounts& counts, double arrived_count) const;
  // The egress that is left after control traffic.
  [[nodiscard]] ByteRate get_capacity(double viewer_count) const;
  [[nodiscard]] LadderRates get_ladder() const { return ladder_; }
  // Of one viewer of a class at a rendition.
  [[nodiscard]] ByteRate get_stream_rate(std::size_t class_index, std::size_t index) const {
    return ladder_[index] * weights_[class_index];
  }
  [[nodiscard]] ByteRate get_class_rate(const ViewerCounts& counts, std::size_t class_index) const;
  [[nodiscard]] ByteRate get_fog_supply() const { return slot_rate_ * fog_.count_slots(); }
  // As Ledger::get_growth_reserve.
  [[nodiscard]] ByteRate get_growth_reserve(const EdgeBudget& budget, ByteRate fog_rate) const;

 private:
  [[nodiscard]] double get_mean_held_ratio(const ViewerClass& viewers) const;
  [[nodiscard]] double get_held_peak_ratio(const ViewerCounts& counts) const;
  [[nodiscard]] ByteRate get_feed_rate(double feed_count,
                                       const std::vector<double>& rendition_counts) const;

  const Supply& supply_;
  const Settings& settings_;
  ByteRate slot_rate_;  // Of one stripe of the highest rendition.
  FogModel fog_;
  std::vector<ByteRate> ladder_;
  std::vector<double> weights_;  // By class: the cost of a stripe, relative to a native player's.
};

[[nodiscard]] std::vector<double> count_by_rendition(const ViewerCounts& counts);

}  // namespace fogrelay::inline policy
