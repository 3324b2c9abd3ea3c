#include "testing/checker/supply.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/stripes.h"

namespace fogrelay::checker {
namespace {

constexpr double wire_overhead_ratio = 1.04;

double get_ratio(const std::vector<RateChange>& changes, RunTime time) {
  double ratio = 1;
  for (const RateChange& change : changes) {
    if (change.start <= time && time < change.end) ratio *= change.ratio;
  }
  return ratio;
}

// In bits per second. A live fog node costs the edges one stripe of feed.
std::int64_t get_net_supply(const NodeDescription& node, RunTime time, Bitrate stream_rate) {
  if (is_failed_throughout(node, time, time)) return 0;
  const Bitrate upload = std::min(node.configured_cap, get_true_cap(node, time));
  const std::uint64_t feed =
      node.role == Role::fog ? stream_rate.bits_per_second / data_stripe_count : 0;
  return static_cast<std::int64_t>(upload.bits_per_second) - static_cast<std::int64_t>(feed);
}

}  // namespace

std::vector<NodeIndex> list_edges(const RunDescription& description) {
  std::vector<NodeIndex> edges;
  for (NodeIndex index = 0;
       index < description.nodes.size() && description.nodes[index].role <= Role::edge; ++index) {
    if (description.nodes[index].role == Role::edge) edges.push_back(index);
  }
  return edges;
}

bool is_failed_throughout(const NodeDescription& node, RunTime start, RunTime end) {
  for (RunTime time = start; time <= end;) {
    const auto outage = std::ranges::find_if(node.outages, [&](const Outage& candidate) {
      return candidate.start <= time && time < candidate.end &&
             (candidate.kind != OutageKind::partition || !candidate.from_role);
    });
    if (outage == node.outages.end()) return false;
    time = outage->end;
  }
  return true;
}

bool is_ever_unreachable(const NodeDescription& node, Role peer_role, RunTime start, RunTime end) {
  return std::ranges::any_of(node.outages, [&](const Outage& outage) {
    return outage.start <= end && start < outage.end &&
           (outage.kind != OutageKind::partition ||
            outage.from_role.value_or(peer_role) == peer_role);
  });
}

bool is_ever_frozen(const NodeDescription& node, Period period) {
  return std::ranges::any_of(node.outages, [&](const Outage& outage) {
    return outage.kind == OutageKind::pause && outage.start <= period.end &&
           period.start <= outage.end;
  });
}

bool is_path_cut(const RunDescription& description, NodeIndex player, NodeIndex edge,
                 Period period) {
  return is_ever_unreachable(description.nodes[player], Role::edge, period.start, period.end) ||
         is_ever_unreachable(description.nodes[edge], Role::player, period.start, period.end);
}

bool is_impaired(const RunDescription& description, NodeIndex player, Period period,
                 std::optional<NodeIndex> ignored_edge) {
  return std::ranges::all_of(list_edges(description), [&](NodeIndex edge) {
    return edge == ignored_edge || is_path_cut(description, player, edge, period);
  });
}

std::vector<Period> find_impairments(const RunDescription& description, NodeIndex player,
                                     Period period) {
  std::vector<NodeIndex> nodes = list_edges(description);
  nodes.push_back(player);
  std::set<RunTime> boundaries{period.end};
  for (const NodeIndex node : nodes) {
    for (const Outage& outage : description.nodes[node].outages) {
      boundaries.insert({outage.start, outage.end});
    }
  }
  std::vector<Period> impairments;
  RunTime start = period.start;
  for (const RunTime end : boundaries) {
    if (end <= start || end > period.end) continue;
    if (is_impaired(description, player, {start, start})) {
      if (impairments.empty() || impairments.back().end != start) impairments.push_back({start});
      impairments.back().end = end;
    }
    start = end;
  }
  return impairments;
}

Duration get_extra_delay(const NodeDescription& node, Period period) {
  Duration delay{};
  for (const DelaySpike& spike : node.delay_spikes) {
    if (spike.start <= period.end && period.start < spike.end) delay += spike.delay;
  }
  return delay;
}

RatioRange get_ratio_range(const std::vector<RateChange>& changes, Period period) {
  const double first_ratio = get_ratio(changes, period.start);
  RatioRange range{first_ratio, first_ratio};
  for (const RateChange& change : changes) {
    for (const RunTime time : {change.start, change.end}) {
      if (time < period.start || time > period.end) continue;
      const double ratio = get_ratio(changes, time);
      range = {std::min(range.minimum, ratio), std::max(range.maximum, ratio)};
    }
  }
  return range;
}

double get_peak_wire_rate(const RunDescription& description, Period period, TrackId track) {
  return static_cast<double>(description.get_rate(track).bits_per_second) * description.peak_ratio *
         get_ratio_range(description.stream_rate_changes, period).maximum * wire_overhead_ratio;
}

double get_lowest_capacity(const NodeDescription& node, Period period) {
  return std::min(static_cast<double>(node.configured_cap.bits_per_second),
                  static_cast<double>(node.true_cap.bits_per_second) *
                      get_ratio_range(node.slowdowns, period).minimum);
}

bool has_lost_capacity(const NodeDescription& node, Period period) {
  // The two caps are rounded separately.
  return get_lowest_capacity(node, period) <
         0.999 * static_cast<double>(node.configured_cap.bits_per_second);
}

Bitrate get_true_cap(const NodeDescription& node, RunTime time) {
  return {static_cast<std::uint64_t>(std::llround(
      static_cast<double>(node.true_cap.bits_per_second) * get_ratio(node.slowdowns, time)))};
}

std::uint64_t compute_bound_viewers(const RunDescription& description) {
  std::map<RunTime, std::int64_t> supply_changes{{0us, 0}};
  std::int64_t supplier_count = 0;
  for (const NodeDescription& node : description.nodes) {
    if (node.role != Role::edge && node.role != Role::fog) continue;
    ++supplier_count;
    std::set<RunTime> times{0us};
    for (const Outage& outage : node.outages) times.insert({outage.start, outage.end});
    for (const RateChange& slowdown : node.slowdowns) times.insert({slowdown.start, slowdown.end});
    std::int64_t previous_supply = 0;
    for (const RunTime time : times) {
      if (time < 0us || time >= description.duration) continue;
      const std::int64_t supply = get_net_supply(node, time, description.stream_rate);
      supply_changes[time] += supply - previous_supply;
      previous_supply = supply;
    }
  }
  std::int64_t supply = 0;
  std::int64_t min_supply = std::numeric_limits<std::int64_t>::max();
  for (const auto& [time, change] : supply_changes) {
    supply += change;
    min_supply = std::min(min_supply, supply);
  }
  // Each scaled rate was truncated to whole bits per second, which must not cost a viewer.
  min_supply += supplier_count;
  return std::max<std::int64_t>(min_supply, 0) /
         std::max<std::uint64_t>(description.stream_rate.bits_per_second, 1);
}

}  // namespace fogrelay::checker
