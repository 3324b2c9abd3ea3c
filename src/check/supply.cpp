#include "check/supply.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "core/stripes.h"

namespace fogrelay::check {
namespace {

// In bits per second. A live fog node costs the edges one stripe of feed.
std::int64_t get_net_supply(const NodeDescription& node, RunTime time, Bitrate stream_rate) {
  if (is_failed_throughout(node, time, time)) return 0;
  const Bitrate upload = std::min(node.configured_cap, get_true_cap(node, time));
  const std::uint64_t feed =
      node.role == Role::fog ? stream_rate.bits_per_second / data_stripe_count : 0;
  return static_cast<std::int64_t>(upload.bits_per_second) - static_cast<std::int64_t>(feed);
}

}  // namespace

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

Bitrate get_true_cap(const NodeDescription& node, RunTime time) {
  auto rate = static_cast<double>(node.true_cap.bits_per_second);
  for (const Slowdown& slowdown : node.slowdowns) {
    if (slowdown.start <= time && time < slowdown.end) rate *= slowdown.ratio;
  }
  return {static_cast<std::uint64_t>(std::llround(rate))};
}

std::uint64_t compute_bound_viewers(const RunDescription& description) {
  std::map<RunTime, std::int64_t> supply_changes{{0us, 0}};
  std::int64_t supplier_count = 0;
  for (const NodeDescription& node : description.nodes) {
    if (node.role != Role::edge && node.role != Role::fog) continue;
    ++supplier_count;
    std::set<RunTime> times{0us};
    for (const Outage& outage : node.outages) times.insert({outage.start, outage.end});
    for (const Slowdown& slowdown : node.slowdowns) times.insert({slowdown.start, slowdown.end});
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

}  // namespace fogrelay::check
