#include "policy/audience_model.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "policy/join_room.h"

namespace fogrelay::inline policy {
namespace {

constexpr int join_step_count = 500;
constexpr int bisection_count = 40;
constexpr double min_viewer_count = 1e-3;  // Less is a rounding error.

}  // namespace

double find_boundary(double low, double high, const std::function<bool(double)>& is_low) {
  for (int step = 0; step < bisection_count; ++step) {
    const double middle = (low + high) / 2;
    (is_low(middle) ? low : high) = middle;
  }
  return high;
}

AudienceModel::AudienceModel(const Supply& supply)
    : supply_(supply),
      edges_(supply),
      capacity_(edges_.get_capacity(supply.viewer_count)),
      arrived_counts_(supply.viewer_classes.size()),
      counts_(supply.viewer_classes.size(), std::vector<double>(edges_.get_ladder().size())) {}

void AudienceModel::admit_viewers() {
  const auto settling_step_count =
      static_cast<std::size_t>(join_step_count * settling_duration / supply_.join_duration);
  std::deque<ByteRate> fog_loads;
  bool is_growing = false;
  for (int step = 1; step <= join_step_count + 1; ++step) {
    const double progress = std::min(1.0, 1.0 * step / join_step_count);
    set_progress(progress);
    fog_loads.push_back(get_budget().fog_load);
    if (fog_loads.size() > settling_step_count + 1) fog_loads.pop_front();
    settling_rate_ = fog_loads.back() - fog_loads.front();
    bool has_cheap_joins = false;
    for (std::size_t class_index = 0; class_index < counts_.size(); ++class_index)
      has_cheap_joins |= admit_class(class_index, is_growing);
    is_growing = has_cheap_joins && progress < 1;
  }
  admit_last_viewers();
}

// As in JoinQueue::has_room and JoinClasses::get_required_rate.
bool AudienceModel::admit_class(std::size_t class_index, bool is_growing) {
  const double waiting_count = count_waiting(class_index);
  if (waiting_count <= 0) return false;
  const bool is_cheap = !is_expensive(class_index);
  // The joins alternate between the two renditions around their mean entitlement.
  const LadderRates ladder = edges_.get_ladder();
  const ByteRate entitlement = get_entitlement(class_index);
  const std::size_t index = find_rendition(ladder, entitlement);
  const double higher_share =
      index == 0 ? 0 : (entitlement - ladder[index]) / (ladder[index - 1] - ladder[index]);
  const auto add_viewers = [&](ViewerCounts& counts, double viewer_count) {
    counts[class_index][index] += viewer_count * (1 - higher_share);
    if (index > 0) counts[class_index][index - 1] += viewer_count * higher_share;
  };

  const ByteRate stream_rate = edges_.get_stream_rate(class_index, index) * supply_.site_count;
  const ByteRate min_direct_rate =
      stream_rate * std::ceil(capacity_ * min_direct_share / stream_rate);
  const bool is_edge_only = supply_.viewer_classes[class_index].path == ViewerPath::edge_only;
  const auto has_room = [&](const ViewerCounts& counts) {
    const EdgeBudget budget = get_budget(counts);
    ByteRate required_rate = get_join_room(budget, stream_rate, is_cheap);
    // The last such join leaves half of its own room on average.
    if (is_growing && !is_cheap && budget.direct >= min_direct_rate) {
      required_rate = std::max(
          required_rate, stream_rate / 2 + edges_.get_growth_reserve(
                                               budget, edges_.get_fog_supply() - budget.fog_load));
    }
    return required_rate <= budget.free &&
           (!is_edge_only || get_edge_only_room(counts) >= ByteRate{});
  };
  if (apply_change(waiting_count, add_viewers, has_room) == 0) return false;
  last_class_index_ = class_index;
  last_index_ = index;
  return is_cheap;
}

// An edge checks its room before a join, so its last viewer exceeds the limit by half on average.
void AudienceModel::admit_last_viewers() {
  if (sum_counts(get_rendition_counts()) == 0) return;
  double remaining_count = supply_.site_count / 2.0;
  for (std::size_t offset = 0; offset < counts_.size(); ++offset) {
    const std::size_t class_index = (last_class_index_ + offset) % counts_.size();
    if (supply_.viewer_classes[class_index].path == ViewerPath::edge_only) continue;
    const double viewer_count = std::min(remaining_count, count_waiting(class_index));
    counts_[class_index][last_index_] += viewer_count;
    remaining_count -= viewer_count;
  }
}

// As in RenditionPlanner::raise_players: the lowest rendition first, and in it the cheap viewers.
void AudienceModel::raise_viewers() {
  for (std::size_t index = edges_.get_ladder().size() - 1; index > 0; --index) {
    for (const bool includes_expensive : {false, true}) {
      for (std::size_t class_index = 0; class_index < counts_.size(); ++class_index) {
        if (includes_expensive || !is_expensive(class_index)) raise_class(class_index, index);
      }
    }
  }
}

// Each edge keeps room for one join at the lowest rendition, and half a raise is left over.
void AudienceModel::raise_class(std::size_t class_index, std::size_t index) {
  const LadderRates ladder = edges_.get_ladder();
  const ByteRate unused_rate = ladder.back() + (ladder[index - 1] - ladder[index]) / 2;
  apply_change(
      counts_[class_index][index],
      [&](ViewerCounts& counts, double viewer_count) {
        counts[class_index][index] -= viewer_count;
        counts[class_index][index - 1] += viewer_count;
      },
      [&](const ViewerCounts& counts) {
        return unused_rate * supply_.site_count <= get_budget(counts).free;
      });
}

double AudienceModel::apply_change(double max_count, const Change& change,
                                   const Condition& has_room) {
  if (!has_room(counts_)) return 0;
  ViewerCounts counts;
  const auto has_room_after = [&](double viewer_count) {
    counts = counts_;
    change(counts, viewer_count);
    return has_room(counts);
  };
  const double viewer_count =
      has_room_after(max_count) ? max_count : find_boundary(0, max_count, has_room_after);
  change(counts_, viewer_count);
  return viewer_count;
}

bool AudienceModel::has_waiting_viewers() const {
  return sum_counts(get_rendition_counts()) < supply_.viewer_count - min_viewer_count;
}

double AudienceModel::find_growth_factor() const {
  if (has_waiting_viewers()) return 1;
  const auto has_room = [&](double factor) {
    ViewerCounts counts = counts_;
    for (std::vector<double>& row : counts) {
      for (double& count : row) count *= factor;
    }
    const EdgeBudget budget = get_budget(counts);
    const ByteRate stream_rate = edges_.get_ladder().front() * supply_.site_count;
    return get_join_room(budget, stream_rate, true) <= budget.free &&
           get_edge_only_room(counts) >= ByteRate{};
  };
  double max_factor = 1;
  while (has_room(max_factor)) max_factor *= 2;
  const double last_viewer_share = supply_.site_count / 2.0 / supply_.viewer_count;
  return std::max(1.0, find_boundary(0, max_factor, has_room) + last_viewer_share);
}

void AudienceModel::set_progress(double progress) {
  std::ranges::transform(
      supply_.viewer_classes, arrived_counts_.begin(), [&](const ViewerClass& viewers) {
        const double position =
            (progress - viewers.join_start) / (viewers.join_end - viewers.join_start);
        return supply_.viewer_count * viewers.share * std::clamp(position, 0.0, 1.0);
      });
}

double AudienceModel::count_waiting(std::size_t class_index) const {
  return std::max(0.0, arrived_counts_[class_index] - sum_counts(counts_[class_index]));
}

// True if a further viewer of the class needs more than a few direct stripes.
bool AudienceModel::is_expensive(std::size_t class_index) const {
  ViewerCounts counts = counts_;
  ++counts[class_index].back();
  return get_budget(counts).direct - get_budget().direct >
         edges_.get_ladder().back() * (max_cheap_missing_count / data_stripe_count);
}

ByteRate AudienceModel::get_edge_only_room(const ViewerCounts& counts) const {
  ByteRate rate;
  for (std::size_t class_index = 0; class_index < counts.size(); ++class_index) {
    if (supply_.viewer_classes[class_index].path == ViewerPath::edge_only)
      rate += edges_.get_class_rate(counts, class_index);
  }
  return capacity_ * supply_.settings.max_edge_only_fraction - rate;
}

// `stream_rate` is that of one viewer at each edge. An edge requires all of it again once cheap
// joins have paused for 3 s, so it stops somewhere between the two limits.
ByteRate AudienceModel::get_join_room(const EdgeBudget& budget, ByteRate stream_rate,
                                      bool is_cheap) const {
  if (!is_cheap || !budget.has_idle_fog) return stream_rate;
  const ByteRate margin_rate = capacity_ * supply_.settings.edge_margin;
  return (get_cheap_join_room(stream_rate, margin_rate) + stream_rate) / 2;
}

// As RenditionPlanner::estimate_audience.
Audience AudienceModel::estimate_audience(const EdgeBudget& budget) const {
  const Settings& settings = supply_.settings;
  const ByteRate admitted_rate = budget.direct + budget.fog_load;
  const auto get_ratio = [](ByteRate part, ByteRate whole, double min_ratio) {
    return std::max(min_ratio, part / std::max(whole, ByteRate{1}));
  };
  return {.capacity = get_viewer_capacity(
              capacity_ * (1 - settings.edge_margin) - budget.feed, edges_.get_fog_supply(),
              get_ratio(budget.reserve, budget.fog_load, settings.fog_loss_reserve),
              get_ratio(budget.repair, admitted_rate, settings.repair_reserve)),
          .admitted_rate = admitted_rate,
          .player_count = sum_counts(get_rendition_counts()),
          .expected_count = static_cast<double>(settings.expected_viewers)};
}

// The mean entitlement of the next joins of a class, as in RenditionPlanner::choose_join.
ByteRate AudienceModel::get_entitlement(std::size_t class_index) const {
  const LadderRates ladder = edges_.get_ladder();
  if (supply_.settings.expected_viewers == 0) return ladder.front();
  const EdgeBudget budget = get_budget();
  const Audience audience = estimate_audience(budget);
  const ByteRate entitlement = get_join_budget(ladder, audience);
  ByteRate free_rate = budget.free - settling_rate_ * cheap_edge_share;
  if (!supply_.viewer_classes[class_index].uses_fog()) {
    const ByteRate expected_rate =
        entitlement * std::max(0.0, audience.expected_count - audience.player_count);
    const ByteRate idle_rate = edges_.get_fog_supply() - budget.fog_load;
    free_rate -= edges_.get_growth_reserve(budget, std::min(idle_rate, expected_rate));
    if (supply_.viewer_classes[class_index].path == ViewerPath::edge_only)
      free_rate = std::min(free_rate, get_edge_only_room(counts_));
    double direct_viewer_count = 0;
    for (std::size_t index = 0; index < counts_.size(); ++index)
      direct_viewer_count +=
          supply_.viewer_classes[index].uses_fog() ? 0 : sum_counts(counts_[index]);
    free_rate =
        get_direct_entitlement(free_rate, direct_viewer_count / supply_.site_count, audience);
  }
  free_rate = free_rate / supply_.site_count;
  return free_rate < entitlement ? ladder[find_rendition(ladder, free_rate)] : entitlement;
}

}  // namespace fogrelay::inline policy
