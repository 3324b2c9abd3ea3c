#include "policy/edge_model.h"

#include <algorithm>
#include <cmath>

#include "base/stripes.h"
#include "policy/admission.h"
#include "policy/browser_cost.h"

namespace fogrelay::inline policy {
namespace {

// The edges' replies and probes to each fog node, and to each admitted or waiting player.
constexpr ByteRate feed_control_rate{280};
constexpr ByteRate player_control_rate{105};

double get_path_weight(const Supply& supply, ViewerPath path) {
  if (path == ViewerPath::browser || path == ViewerPath::data_channel) {
    const auto transport =
        path == ViewerPath::browser ? Transport::webrtc : Transport::data_channel;
    const StripeCost cost = get_planned_cost(supply, supply.bitrate_kbps);
    const double rate = cost.rate.bytes_per_second;
    return 1 + get_browser_surcharge(supply.settings, rate, cost.chunk_interval, transport) / rate;
  }
  Address address = Address::from_ipv4(0, 0);
  if (path == ViewerPath::tcp) address.transport = Transport::tcp;
  return get_stripe_weight(supply.settings, address.get_wire_overhead());
}

}  // namespace

std::vector<double> count_by_rendition(const ViewerCounts& counts) {
  std::vector<double> totals(counts.front().size());
  for (const std::vector<double>& row : counts)
    std::ranges::transform(totals, row, totals.begin(), std::plus{});
  return totals;
}

EdgeModel::EdgeModel(const Supply& supply)
    : supply_(supply),
      settings_(supply.settings),
      slot_rate_(get_planned_cost(supply, supply.bitrate_kbps).rate),
      fog_(supply, slot_rate_) {
  for (const double rate_kbps : list_rendition_rates_kbps(supply))
    ladder_.push_back(get_planned_cost(supply, rate_kbps).rate * data_stripe_count);
  for (const ViewerClass& viewers : supply.viewer_classes)
    weights_.push_back(get_path_weight(supply, viewers.path));
}

// Amounts are in stripes of the highest rendition, unless their type says otherwise.
EdgeBudget EdgeModel::get_budget(const ViewerCounts& counts, double arrived_count) const {
  double demand = 0;
  double lost_count = 0;
  ByReachability fog_demands{};
  const double held_peak_ratio = get_held_peak_ratio(counts);
  for (std::size_t class_index = 0; class_index < counts.size(); ++class_index) {
    const ViewerClass& viewers = supply_.viewer_classes[class_index];
    double stripe_count = get_class_rate(counts, class_index) / slot_rate_;
    if (viewers.path != ViewerPath::tcp) lost_count += stripe_count * viewers.loss;
    stripe_count *= 1 + get_mean_held_ratio(viewers) * held_peak_ratio;
    demand += stripe_count;
    if (viewers.uses_fog())
      fog_demands[static_cast<std::size_t>(viewers.reachability)] += stripe_count;
  }
  const FogAssignment assignment = fog_.assign_stripes(fog_demands);
  const double fog_count = std::min(demand, assignment.needed_count);  // Despite rounding errors.
  lost_count += fog_count * (supply_.drop_rate + 2 * supply_.fog_link_loss);
  // A player that has all its extra stripes asks no edge for a lost one.
  if (assignment.revocable_count > 0) {
    lost_count *=
        1 - assignment.revocable_count / settings_.max_extra_stripes / (demand / data_stripe_count);
  }
  const ByteRate fog_load = slot_rate_ * fog_count;
  const bool has_redundancy =
      settings_.max_extra_stripes > 0 && keeps_redundancy(fog_load, get_fog_supply());
  const double repair_count = has_redundancy
                                  ? settings_.repair_reserve * (demand - fog_count)
                                  : std::max(settings_.repair_reserve * demand, lost_count);
  const std::vector<double> rendition_counts = count_by_rendition(counts);
  const ByteRate capacity = get_capacity(std::max(arrived_count, sum_counts(rendition_counts)));
  EdgeBudget budget{
      .feed = get_feed_rate(fog_.count_feeds(fog_demands), rendition_counts),
      .direct = slot_rate_ * (demand - fog_count),
      .repair = slot_rate_ * repair_count,
      .reserve = get_cut_reserve(settings_, settings_.fog_loss_reserve, fog_.get_cut_excess(),
                                 fog_load, capacity, slot_rate_ * assignment.revocable_count),
      .fog_load = fog_load,
      .has_idle_fog = assignment.issues_extras};
  const LoadSnapshot snapshot{
      .capacity = capacity,
      .committed = budget.feed + budget.direct + budget.repair + budget.reserve};
  budget.free = AdmissionPolicy{settings_}.get_budget(Demand::join, snapshot).rate;
  return budget;
}

ByteRate EdgeModel::get_capacity(double viewer_count) const {
  const ByteRate site_rate = get_link_rate(supply_.edge_gbps * 1000 / supply_.site_count);
  return clamp_to_positive(site_rate * supply_.site_count - feed_control_rate * supply_.fog_count -
                           player_control_rate * viewer_count);
}

ByteRate EdgeModel::get_class_rate(const ViewerCounts& counts, std::size_t class_index) const {
  ByteRate rate;
  for (std::size_t index = 0; index < ladder_.size(); ++index)
    rate += get_stream_rate(class_index, index) * counts[class_index][index];
  return rate;
}

ByteRate EdgeModel::get_growth_reserve(const EdgeBudget& budget, ByteRate fog_rate) const {
  const bool ends_waiver = keeps_redundancy(budget.fog_load, get_fog_supply()) &&
                           !keeps_redundancy(budget.fog_load + fog_rate, get_fog_supply());
  return fog_rate * (settings_.fog_loss_reserve + fog_.get_cut_excess()) +
         (fog_rate + (ends_waiver ? budget.fog_load : ByteRate{})) * settings_.repair_reserve;
}

// The bandwidth of a viewer who leaves without notice is held.
double EdgeModel::get_mean_held_ratio(const ViewerClass& viewers) const {
  return viewers.silent_leave_rate * to_seconds(get_hold_duration(settings_));
}

// The count of held sessions has a Poisson distribution, and the audience is lowest at its peaks.
double EdgeModel::get_held_peak_ratio(const ViewerCounts& counts) const {
  double mean_count = 0;
  for (std::size_t index = 0; index < counts.size(); ++index)
    mean_count += sum_counts(counts[index]) * get_mean_held_ratio(supply_.viewer_classes[index]);
  return mean_count > 0 ? 1 + planned_deviation_count / std::sqrt(mean_count) : 1;
}

// Every fog node has the feed of the most watched rendition. It takes that of another one while it
// has a subscriber of it, and the count of those has a Poisson distribution.
ByteRate EdgeModel::get_feed_rate(double feed_count,
                                  const std::vector<double>& rendition_counts) const {
  if (feed_count == 0) return {};
  const auto main_index = static_cast<std::size_t>(std::ranges::max_element(rendition_counts) -
                                                   rendition_counts.begin());
  ByteRate stream_rate;
  for (std::size_t index = 0; index < ladder_.size(); ++index) {
    const double subscriber_count = rendition_counts[index] * data_stripe_count / feed_count;
    stream_rate += ladder_[index] * (index == main_index ? 1 : 1 - std::exp(-subscriber_count));
  }
  return stream_rate * (feed_count / data_stripe_count);
}

}  // namespace fogrelay::inline policy
