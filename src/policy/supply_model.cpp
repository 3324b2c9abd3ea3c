#include "policy/supply_model.h"

#include <algorithm>
#include <cmath>

#include "base/stripes.h"
#include "policy/admission.h"
#include "policy/browser_cost.h"
#include "policy/fog_model.h"
#include "policy/join_room.h"

namespace fogrelay::inline policy {
namespace {

// The edges' replies and probes to each fog node, and to each admitted or waiting player.
constexpr ByteRate feed_control_rate{280};
constexpr ByteRate player_control_rate{105};
constexpr double max_viewer_count = 1e13;
constexpr double max_search_factor = 1e12;
constexpr double search_step = 1.02;
constexpr int bisection_count = 80;

// `is_low(low)` holds and `is_low(high)` does not. Returns the first value at which it fails.
double find_boundary(double low, double high, auto&& is_low) {
  for (int step = 0; step < bisection_count; ++step) {
    const double middle = (low + high) / 2;
    (is_low(middle) ? low : high) = middle;
  }
  return high;
}

// Amounts are in stripes unless their type says otherwise. `progress` runs from 0 to 1 while the
// audience joins, and multiplies the audience beyond that.
class SupplyModel {
 public:
  explicit SupplyModel(const Supply& supply, double feed_ratio = 1)
      : supply_(supply),
        settings_(supply.settings),
        cost_(get_planned_cost(supply, supply.bitrate_kbps)),
        feed_ratio_(feed_ratio),
        fog_(supply, cost_.rate) {}

  [[nodiscard]] double count_viewers(double progress) const {
    double viewer_count = 0;
    for (const ViewerClass& viewers : supply_.viewer_classes) {
      viewer_count += count_admitted(viewers, progress);
    }
    return viewer_count;
  }

  // For `viewer_share` of the viewers that are admitted at `progress`.
  [[nodiscard]] EdgeBudget get_edge_budget(double progress, double viewer_share = 1) const {
    double demand = 0;
    double lost_count = 0;
    ByReachability fog_demands{};
    const double held_peak_ratio = get_held_peak_ratio(progress, viewer_share);
    for (const ViewerClass& viewers : supply_.viewer_classes) {
      const double held_ratio = get_mean_held_ratio(viewers) * held_peak_ratio;
      const double stripe_count = viewer_share * count_admitted(viewers, progress) *
                                  data_stripe_count * get_weight(viewers.path);
      demand += stripe_count * (1 + held_ratio);
      if (viewers.path != ViewerPath::tcp) lost_count += stripe_count * viewers.loss;
      if (viewers.path <= ViewerPath::browser) {
        fog_demands[static_cast<std::size_t>(viewers.reachability)] +=
            stripe_count * (1 + held_ratio);
      }
    }
    const FogAssignment assignment = fog_.assign_stripes(fog_demands);
    const double fog_count = assignment.needed_count;
    lost_count += fog_count * (supply_.drop_rate + 2 * supply_.fog_link_loss);
    // A player that has all its extra stripes asks no edge for a lost one.
    if (assignment.revocable_count > 0) {
      lost_count *= 1 - assignment.revocable_count / settings_.max_extra_stripes /
                            (demand / data_stripe_count);
    }
    const ByteRate fog_load = cost_.rate * fog_count;
    const bool has_redundancy = settings_.max_extra_stripes > 0 &&
                                keeps_redundancy(fog_load, cost_.rate * fog_.count_slots());
    const double repair_count = has_redundancy
                                    ? settings_.repair_reserve * (demand - fog_count)
                                    : std::max(settings_.repair_reserve * demand, lost_count);
    return {.feed = cost_.rate * fog_.count_feeds() * feed_ratio_,
            .direct = cost_.rate * (demand - fog_count),
            .repair = cost_.rate * repair_count,
            .reserve = get_cut_reserve(settings_, settings_.fog_loss_reserve, fog_.get_cut_excess(),
                                       fog_load, get_edge_capacity(progress),
                                       cost_.rate * assignment.revocable_count),
            .fog_load = fog_load,
            .has_idle_fog = assignment.issues_extras};
  }

  // An edge admits a viewer only while it has room for a whole stream. Its last viewer exceeds that
  // limit by half a viewer on average.
  [[nodiscard]] bool has_room(double progress) const {
    const double overshoot_count = supply_.site_count / 2.0;
    const EdgeBudget budget = get_edge_budget(
        progress, 1 - overshoot_count / std::max(overshoot_count, count_viewers(progress)));
    const ByteRate capacity = get_edge_capacity(progress);
    const ByteRate stream_rate = cost_.rate * data_stripe_count * supply_.site_count;
    const ByteRate required_rate =
        budget.has_idle_fog ? get_cheap_join_room(stream_rate, capacity * settings_.edge_margin)
                            : stream_rate;
    const LoadSnapshot snapshot{
        .capacity = capacity,
        .committed = budget.feed + budget.direct + budget.repair + budget.reserve};
    return required_rate <= AdmissionPolicy{settings_}.get_budget(Demand::join, snapshot).rate;
  }

  // The share of the edge-only viewers that max_edge_only_fraction admits.
  [[nodiscard]] double get_edge_only_share(double progress) const {
    ByteRate rate;
    for (const ViewerClass& viewers : supply_.viewer_classes) {
      if (viewers.path != ViewerPath::edge_only) continue;
      rate += cost_.rate * data_stripe_count * count_joined(viewers, progress);
    }
    const ByteRate max_rate = get_edge_capacity(progress) * settings_.max_edge_only_fraction;
    return rate <= max_rate ? 1 : max_rate / rate;
  }

 private:
  // The bandwidth of a viewer who leaves without notice is held.
  [[nodiscard]] double get_mean_held_ratio(const ViewerClass& viewers) const {
    return viewers.silent_leave_rate * to_seconds(get_hold_duration(settings_));
  }

  // The count of held sessions has a Poisson distribution, and the audience is lowest at its peaks.
  [[nodiscard]] double get_held_peak_ratio(double progress, double viewer_share) const {
    double mean_count = 0;
    for (const ViewerClass& viewers : supply_.viewer_classes) {
      mean_count += viewer_share * count_admitted(viewers, progress) * get_mean_held_ratio(viewers);
    }
    return mean_count > 0 ? 1 + planned_deviation_count / std::sqrt(mean_count) : 1;
  }

  [[nodiscard]] ByteRate get_edge_capacity(double progress) const {
    const ByteRate site_rate = get_link_rate(supply_.edge_gbps * 1000 / supply_.site_count);
    ByteRate rate = site_rate * supply_.site_count - feed_control_rate * supply_.fog_count;
    for (const ViewerClass& viewers : supply_.viewer_classes) {
      rate -= player_control_rate * count_joined(viewers, progress);
    }
    return std::max(ByteRate{}, rate);
  }

  [[nodiscard]] double count_joined(const ViewerClass& viewers, double progress) const {
    const double viewer_count = supply_.viewer_count * viewers.share;
    if (progress >= viewers.join_end) return viewer_count * std::max(1.0, progress);
    if (progress <= viewers.join_start) return 0;
    return viewer_count * (progress - viewers.join_start) / (viewers.join_end - viewers.join_start);
  }

  [[nodiscard]] double count_admitted(const ViewerClass& viewers, double progress) const {
    return count_joined(viewers, progress) *
           (viewers.path == ViewerPath::edge_only ? get_edge_only_share(progress) : 1);
  }

  // The cost of a stripe, relative to a native player's.
  [[nodiscard]] double get_weight(ViewerPath path) const {
    if (path == ViewerPath::browser) {
      const double rate = cost_.rate.bytes_per_second;
      return 1 + get_browser_surcharge(settings_, rate, cost_.chunk_interval) / rate;
    }
    Address address = Address::from_ipv4(0, 0);
    if (path == ViewerPath::tcp) address.transport = Transport::tcp;
    return get_stripe_weight(settings_, address.get_wire_overhead());
  }

  const Supply& supply_;
  const Settings& settings_;
  StripeCost cost_;
  double feed_ratio_;
  FogModel fog_;
};

}  // namespace

StreamContract create_stream_contract(double mean_rate_kbps, std::optional<double> peak_ratio,
                                      std::optional<Duration> buffer) {
  StreamContract contract{.mean_rate = Bitrate::from_mbps(mean_rate_kbps / 1000)};
  if (peak_ratio) contract.peak_rate = Bitrate::from_mbps(mean_rate_kbps * *peak_ratio / 1000);
  if (buffer) {
    contract.buffer_size = static_cast<std::uint64_t>(
        std::ceil(contract.mean_rate.get_bytes_per_second() * to_seconds(*buffer)));
  }
  return contract;
}

StripeCost get_planned_cost(const Supply& supply, double bitrate_kbps) {
  const Bitrate rate = get_planning_rate(
      supply.settings, create_stream_contract(bitrate_kbps, supply.peak_ratio, supply.buffer));
  const Bitrate overhead = supply.lower_rates_kbps.empty() ? Bitrate{} : get_switch_overhead_rate();
  return get_stripe_cost(
      supply.settings,
      Bitrate::from_bytes_per_second(
          (rate.get_bytes_per_second() + overhead.get_bytes_per_second()) * supply.packing_ratio));
}

Prediction predict_audience(const Supply& supply, double feed_ratio) {
  const SupplyModel model(supply, feed_ratio);
  if (!model.has_room(0)) return {.edge_budget = model.get_edge_budget(0)};
  const double max_progress =
      find_boundary(0, max_viewer_count / supply.viewer_count,
                    [&](double progress) { return model.has_room(progress); });
  const auto count_viewers = [&](double progress) -> std::uint64_t {
    return std::llround(model.count_viewers(progress));
  };
  const double progress = std::min(1.0, max_progress);
  return {count_viewers(progress), count_viewers(max_progress), model.get_edge_budget(progress)};
}

// More is not always better (feeds cost edge capacity), so this scans before it bisects.
std::optional<double> find_required_value(const Supply& supply, double Supply::*member) {
  Supply changed = supply;
  const auto is_short = [&](double value) {
    changed.*member = value;
    const SupplyModel model(changed);
    return !model.has_room(1) || model.get_edge_only_share(1) < 1;
  };
  if (!is_short(supply.*member)) return supply.*member;
  const double step = member == &Supply::bitrate_kbps ? 1 / search_step : search_step;
  const double start = std::max(supply.*member, 1e-3);
  for (double factor = 1; std::max(factor, 1 / factor) < max_search_factor; factor *= step) {
    const double value = start * factor * step;
    if (member == &Supply::bitrate_kbps && value < 1) break;
    if (!is_short(value)) return find_boundary(start * factor, value, is_short);
  }
  return std::nullopt;
}

}  // namespace fogrelay::inline policy
