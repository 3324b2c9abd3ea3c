#include "policy/rendition_mix.h"

#include <algorithm>
#include <cmath>

namespace fogrelay::inline policy {
namespace {

// The estimate of the capacity counts fog slots that this audience may be unable to reach, and the
// supply may shrink. Raises fill the rest, so the margin costs no picture.
constexpr double entitled_capacity_share = 0.75;
// Viewers who leave without notice count until their grace period ends.
constexpr double forecast_margin = 1.02;
// An edge keeps room for this many joins without fog nodes, even if it has seen none.
constexpr double min_direct_join_count = 20;
// Raises leave room for the joins of the longer time, and are revoked for those of the shorter one,
// so that no join waits for a keyframe.
constexpr double raise_horizon_seconds = 24;
constexpr double revocation_horizon_seconds = 6;
// Until it has fog nodes, a join takes its stream from an edge. Raises leave room for that too.
constexpr double search_seconds = 2;
constexpr double min_refused_share = 0.05;
constexpr int refused_share_exponent = 8;  // 6% at a utilization of 0.7, and 43% at 0.9.

}  // namespace

ByteRate get_viewer_capacity(ByteRate edge_rate, ByteRate fog_rate, double cut_ratio,
                             double repair_ratio) {
  const ByteRate direct_rate = edge_rate - fog_rate * (cut_ratio + repair_ratio);
  if (direct_rate < ByteRate{}) return edge_rate / (cut_ratio + repair_ratio);
  return fog_rate + direct_rate / (1 + repair_ratio);
}

std::size_t find_rendition(LadderRates ladder, ByteRate budget) {
  std::size_t index = 0;
  while (index + 1 < ladder.size() && ladder[index] > budget) ++index;
  return index;
}

ByteRate get_join_budget(LadderRates ladder, const Audience& audience) {
  if (audience.expected_count <= 0) return ladder.front();
  const double planned_count = audience.expected_count * forecast_margin;
  if (planned_count < audience.player_count + 1) return ladder.back();
  const ByteRate capacity = audience.capacity * entitled_capacity_share;
  // The last expected joins magnify any error, so they stay within the planned pair of renditions.
  const std::size_t index = find_rendition(ladder, capacity / planned_count);
  return std::clamp((capacity - audience.admitted_rate) / (planned_count - audience.player_count),
                    ladder[index], ladder[index - std::min<std::size_t>(index, 1)]);
}

ByteRate get_direct_entitlement(ByteRate free_rate, double direct_viewer_count,
                                const Audience& audience) {
  const double growth_ratio = audience.expected_count / std::max(1.0, audience.player_count) - 1;
  const double expected_count = direct_viewer_count * std::max(0.0, growth_ratio);
  return free_rate / (min_direct_join_count + expected_count / entitled_capacity_share);
}

std::size_t choose_join_rendition(LadderRates ladder, ByteRate budget, ByteRate credit) {
  const std::size_t index = find_rendition(ladder, budget);
  if (index == 0 || ladder[index] >= budget) return index;
  return (ladder[index - 1] + ladder[index]) / 2 <= budget + credit ? index - 1 : index;
}

ByteRate get_raise_budget(const Audience& audience, ByteRate lowest_rate) {
  const auto get_join_demand = [&](double seconds) {
    const double count = std::max(0.0, audience.join_rate) * seconds;
    const double expected_count =
        audience.expected_count <= 0
            ? count
            : std::clamp(audience.expected_count - audience.player_count, 0.0, count);
    return audience.get_mean_entitlement() * expected_count +
           lowest_rate * (count - expected_count);
  };
  // In a deficit, as during a cut, each edge decides by its own headroom what to revoke.
  const ByteRate free_rate =
      audience.capacity - audience.playing_rate - audience.get_restoration_rate();
  if (free_rate < ByteRate{}) return {};
  const ByteRate searching_rate =
      audience.get_mean_entitlement() * (std::max(0.0, audience.join_rate) * search_seconds);
  return std::clamp(ByteRate{}, free_rate - get_join_demand(raise_horizon_seconds) - searching_rate,
                    free_rate - get_join_demand(revocation_horizon_seconds));
}

double get_refused_share(double fog_utilization) {
  return std::max(min_refused_share,
                  std::pow(std::clamp(fog_utilization, 0.0, 1.0), refused_share_exponent));
}

ByteRate get_restore_level(const Audience& audience) {
  return (audience.capacity - audience.playing_rate + audience.lowered_rate) /
         std::max(1.0, audience.lowered_count);
}

}  // namespace fogrelay::inline policy
