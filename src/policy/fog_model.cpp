#include "policy/fog_model.h"

#include <algorithm>
#include <cmath>

#include "base/stripes.h"
#include "policy/node_width.h"
#include "transport/paced_network.h"

namespace fogrelay::inline policy {
namespace {

constexpr double max_link_mbps = 1e12;  // It fits in a Bitrate.

double get_easy_viewer_share(const std::vector<ViewerClass>& viewer_classes) {
  ByReachability shares{};
  for (const ViewerClass& viewers : viewer_classes) {
    if (viewers.uses_fog()) shares[static_cast<std::size_t>(viewers.reachability)] += viewers.share;
  }
  return shares.back() > 0 ? shares.back() / sum_counts(shares) : 0;
}

// The most stripes that can be assigned. Viewers choose in the order of their reachability, and
// each can use the nodes of the previous ones, plus one more class.
double match_stripes(const ByReachability& slot_counts, const ByReachability& demands) {
  double matched_count = 0;
  double reachable_count = 0;
  for (std::size_t index = 0; index < reachability_count; ++index) {
    reachable_count += slot_counts[reachability_count - 1 - index];
    matched_count = std::min(reachable_count, matched_count + demands[index]);
  }
  return matched_count;
}

}  // namespace

ByteRate get_link_rate(double limit_mbps) {
  return {get_sustained_rate(Bitrate::from_mbps(std::min(max_link_mbps, limit_mbps)))};
}

FogModel::FogModel(const Supply& supply, ByteRate stripe_rate)
    : pool_count_(supply.site_count),
      easy_viewer_share_(get_easy_viewer_share(supply.viewer_classes)),
      extra_ratio_(1.0 * supply.settings.max_extra_stripes / data_stripe_count) {
  const auto count_node_slots = [&](const FogClass& nodes) -> double {
    return get_slot_count(
        get_link_rate(nodes.uplink_ratio * supply.fog_uplink_mbps).bytes_per_second,
        stripe_rate.bytes_per_second);
  };
  double mean = 0;
  double mean_square = 0;
  for (const FogClass& nodes : supply.fog_classes) {
    const double slot_count = count_node_slots(nodes);
    slot_counts_[static_cast<std::size_t>(nodes.reachability)] +=
        supply.fog_count * nodes.share * slot_count;
    mean += nodes.share * slot_count;
    mean_square += nodes.share * slot_count * slot_count;
  }
  const double pool_node_count = supply.fog_count / pool_count_;
  if (mean * pool_node_count == 0) return;
  const std::size_t fixed_width = supply.settings.stripes_per_node;
  for (const FogClass& nodes : supply.fog_classes) {
    const double pool_slot_count = mean * pool_node_count * nodes.pool_ratio;
    const std::size_t width =
        fixed_width != 0
            ? fixed_width
            : get_node_width(data_stripe_count * count_node_slots(nodes) / pool_slot_count);
    pool_stripe_counts_[static_cast<std::size_t>(nodes.reachability)] +=
        pool_node_count * nodes.share * static_cast<double>(width);
  }
  if (fixed_width == 0) widen_reachable_nodes(supply.viewer_classes);
  cut_excess_ = policy::get_cut_excess(supply.settings.fog_loss_reserve, supply.fog_count,
                                       std::sqrt(std::max(0.0, mean_square - mean * mean)) / mean);
}

double FogModel::count_slots() const { return sum_counts(slot_counts_); }

double FogModel::count_feeds(const ByReachability& demands) const {
  double stripe_count = sum_counts(pool_stripe_counts_);
  for (std::size_t index = 0; index < reachability_count; ++index) {
    const double pool_viewer_count = demands[index] / data_stripe_count / pool_count_;
    stripe_count += added_stripe_counts_[index] * (1 - std::exp(-pool_viewer_count));
  }
  return stripe_count * pool_count_;
}

FogAssignment FogModel::assign_stripes(const ByReachability& demands) const {
  ByReachability usable_counts = slot_counts_;
  usable_counts.front() = count_usable_symmetric_slots(demands);
  const double usable_count = sum_counts(usable_counts);
  const double needed_count = match_stripes(usable_counts, demands);
  // Schedulers issue extra stripes up to a utilization, and those stay until joins displace them.
  const double max_issued_count = max_extra_utilization * usable_count;
  const double issued_extra_count =
      extra_ratio_ * std::min(needed_count, max_issued_count / (1 + extra_ratio_));
  return {.needed_count = needed_count,
          .revocable_count = std::clamp(usable_count - needed_count, 0.0, issued_extra_count),
          .issues_extras = extra_ratio_ > 0 &&
                           needed_count + needed_count / data_stripe_count < max_issued_count};
}

// A scheduler adds stripes to the nodes that a viewer can reach, until they have a whole stream.
void FogModel::widen_reachable_nodes(const std::vector<ViewerClass>& viewer_classes) {
  double stripe_count = 0;
  double slot_count = 0;
  for (std::size_t index = 0; index + 1 < reachability_count; ++index) {
    const std::size_t node_index = reachability_count - 1 - index;
    stripe_count += pool_stripe_counts_[node_index];
    slot_count += slot_counts_[node_index] / pool_count_;
    if (std::ranges::none_of(viewer_classes, [&](const ViewerClass& viewers) {
          return viewers.uses_fog() && static_cast<std::size_t>(viewers.reachability) == index;
        })) {
      continue;
    }
    const double target_count =
        std::min<double>(data_stripe_count, slot_count / min_free_slots_per_stripe);
    const double added_count = std::max(0.0, target_count - stripe_count);
    added_stripe_counts_[index] = added_count;
    stripe_count += added_count;
  }
}

// Only easy viewers reach symmetric nodes, and take each of their pool's stripes once. Those who
// join after the other nodes are full take all they need, from lenders and from widened nodes.
double FogModel::count_usable_symmetric_slots(const ByReachability& demands) const {
  const double early_share = std::min(1.0, pool_stripe_counts_.front() / data_stripe_count);
  const double other_slot_count = count_slots() - slot_counts_.front();
  // Of each stripe that early viewers need, this share comes from the other nodes.
  const double other_share = 1 - easy_viewer_share_ * early_share;
  const double early_demand = demands.back() * other_share > other_slot_count * easy_viewer_share_
                                  ? other_slot_count * easy_viewer_share_ / other_share
                                  : demands.back();
  return std::min(slot_counts_.front(), demands.back() - early_demand * (1 - early_share));
}

}  // namespace fogrelay::inline policy
