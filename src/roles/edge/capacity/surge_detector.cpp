#include "roles/edge/capacity/surge_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fogrelay::edge {
namespace {

constexpr Duration loss_time_constant = 1s;
constexpr Duration delay_time_constant = 100ms;
constexpr double min_lost_count = 0.08;  // For each player.
constexpr Duration min_input_delay = 20ms;
// At a full site. The offers take CPU time too, so they must precede the peak of the requests.
constexpr double max_lost_count = 3000;
constexpr Duration hold_duration = 2s;
constexpr std::size_t max_node_count = 64;  // With more, no single node explains the losses.
constexpr double min_node_lost_count = 0.5;

}  // namespace

void SurgeDetector::add_lost_stripes(std::uint32_t stripe_count, std::uint64_t node_id) {
  if (stripe_count == 0) return;
  stripe_count = std::min(stripe_count, data_stripe_count);
  lost_count_ += stripe_count;
  if (lost_counts_by_node_.size() < max_node_count || lost_counts_by_node_.contains(node_id))
    lost_counts_by_node_[node_id] += stripe_count;
}

void SurgeDetector::run_tick(TimePoint now, int player_count) {
  double largest_node_count = 0;
  for (const auto& [node_id, count] : lost_counts_by_node_)
    largest_node_count = std::max(largest_node_count, count);
  const bool has_several_nodes =
      lost_count_ - largest_node_count > min_lost_count / 2 * player_count;
  is_input_queued_ = total_delay_ > scale_duration(min_input_delay, message_count_);
  if (has_several_nodes && lost_count_ > min_lost_count * player_count &&
      (is_input_queued_ || lost_count_ > max_lost_count * capacity_ratio_)) {
    end_time_ = now + hold_duration;
  }
  const double elapsed = to_seconds(now - std::exchange(tick_time_, now));
  const double loss_weight = std::exp(-elapsed / to_seconds(loss_time_constant));
  lost_count_ *= loss_weight;
  for (auto& [node_id, count] : lost_counts_by_node_) count *= loss_weight;
  std::erase_if(lost_counts_by_node_,
                [](const auto& entry) { return entry.second < min_node_lost_count; });
  const double delay_weight = std::exp(-elapsed / to_seconds(delay_time_constant));
  total_delay_ = scale_duration(total_delay_, delay_weight);
  message_count_ *= delay_weight;
}

}  // namespace fogrelay::edge
