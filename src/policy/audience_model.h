// Replays the joins of an audience by the edges' rules, with fractional viewers and equal edges.
// See journal/planner.md.
#pragma once

#include <functional>

#include "policy/edge_model.h"

namespace fogrelay::inline policy {

// `is_low(low)` holds and `is_low(high)` does not. Returns the first value at which it fails.
[[nodiscard]] double find_boundary(double low, double high,
                                   const std::function<bool(double)>& is_low);

class AudienceModel {
 public:
  // `supply` must outlive *this.
  explicit AudienceModel(const Supply& supply);

  // Admits viewers to their entitlements, in the order in which they arrive.
  void admit_viewers();
  // Spends the capacity that admit_viewers has left.
  void raise_viewers();

  [[nodiscard]] std::vector<double> get_rendition_counts() const {
    return count_by_rendition(counts_);
  }
  [[nodiscard]] EdgeBudget get_budget() const { return get_budget(counts_); }
  [[nodiscard]] bool has_waiting_viewers() const;
  // The factor by which every class could grow. It is 1 if viewers wait.
  [[nodiscard]] double find_growth_factor() const;

 private:
  // Changes a copy of the counts by an amount of viewers.
  using Change = std::function<void(ViewerCounts& counts, double viewer_count)>;
  using Condition = std::function<bool(const ViewerCounts& counts)>;

  // Applies `change` for up to `max_count` viewers, while `has_room` holds. Returns their number.
  double apply_change(double max_count, const Change& change, const Condition& has_room);
  // `progress` runs from 0 to 1 while the audience arrives.
  void set_progress(double progress);
  // Returns true if it admitted viewers that fog nodes serve.
  bool admit_class(std::size_t class_index, bool is_growing);
  void admit_last_viewers();
  void raise_class(std::size_t class_index, std::size_t index);

  [[nodiscard]] EdgeBudget get_budget(const ViewerCounts& counts) const {
    return edges_.get_budget(counts, sum_counts(arrived_counts_));
  }
  [[nodiscard]] double count_waiting(std::size_t class_index) const;
  [[nodiscard]] bool is_expensive(std::size_t class_index) const;
  [[nodiscard]] ByteRate get_edge_only_room(const ViewerCounts& counts) const;
  [[nodiscard]] ByteRate get_join_room(const EdgeBudget& budget, ByteRate stream_rate,
                                       bool is_cheap) const;
  [[nodiscard]] Audience estimate_audience(const EdgeBudget& budget) const;
  [[nodiscard]] ByteRate get_entitlement(std::size_t class_index) const;

  const Supply& supply_;
  EdgeModel edges_;
  ByteRate capacity_;
  std::vector<double> arrived_counts_;  // By class.
  ViewerCounts counts_;
  ByteRate settling_rate_;  // From fog nodes, to the viewers of the last settling_duration.
  std::size_t last_class_index_ = 0;  // These two are of the last admission.
  std::size_t last_index_ = 0;
};

}  // namespace fogrelay::inline policy
