#include "testing/scenario/scenario.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "testing/scenario/names.h"

namespace fogrelay::scenario {
namespace {

template <typename Count>
Count scale_count(Count count, double scale) {
  if (count == 0) return 0;
  return static_cast<Count>(std::max(1.0, std::round(static_cast<double>(count) * scale)));
}

void scale_range(UniformRange& range, double factor) {
  range.low *= factor;
  range.high *= factor;
}

}  // namespace

std::string_view get_event_kind_name(EventKind kind) {
  return event_kind_names.at(static_cast<std::size_t>(kind));
}

std::string_view get_target_role_name(TargetRole role) {
  return target_role_names.at(static_cast<std::size_t>(role));
}

bool has_target_role(EventKind kind) {
  return kind == EventKind::kill || kind == EventKind::pause || kind == EventKind::partition ||
         kind == EventKind::delay_spike || kind == EventKind::cpu_limit;
}

bool is_encoder_event(EventKind kind) {
  return kind == EventKind::bitrate_change || kind == EventKind::encoder_stall;
}

TargetRole get_target_role(const Event& event) {
  if (has_target_role(event.kind)) {
    return event.role == TargetRole::site ? TargetRole::edge : event.role;
  }
  switch (event.kind) {
    case EventKind::edge_slow:
      return TargetRole::edge;
    case EventKind::rendition_outage:
      return TargetRole::origin;
    case EventKind::player_loss:
    case EventKind::player_lie:
    case EventKind::path_mtu:
    case EventKind::player_slow:
    case EventKind::leave:
    case EventKind::change_account:
    case EventKind::restart:
    case EventKind::token_expiry:
      return TargetRole::player;
    case EventKind::control:
      if (event.action == ControlKind::revoke_accounts) return TargetRole::player;
      return event.action == ControlKind::revoke_nodes ? TargetRole::fog : TargetRole::edge;
    default:
      return TargetRole::fog;
  }
}

double get_target_share(const Scenario& scenario, const Event& event) {
  if (!event.isp) return event.fraction;
  const std::vector<double>& shares = scenario.edges.isp_shares;
  return event.fraction * shares.at(*event.isp) / std::reduce(shares.begin(), shares.end());
}

bool has_access_events(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, [](const Event& event) {
    return event.kind >= EventKind::control && event.kind <= EventKind::token_expiry;
  });
}

std::vector<double> get_rendition_rates_kbps(const StreamSpec& stream) {
  std::vector<double> rates_kbps = stream.lower_renditions_kbps;
  rates_kbps.insert(rates_kbps.begin(), stream.bitrate_kbps);
  return rates_kbps;
}

std::uint32_t get_target_count(double fraction, std::uint32_t population) {
  // Without the tolerance, 0.07 * 100 = 7.000000000000001 would round up to 8.
  const double count = std::max(1.0, std::ceil(fraction * population - 1e-9));
  return std::min(population, static_cast<std::uint32_t>(count));
}

void apply_scale(Scenario& scenario, double scale) {
  scenario.edges.total_mbps *= scale;
  scenario.edges.edge_core_count *= scale;
  scenario.edges.scheduler_core_count *= scale;
  scenario.edges.max_scheduler_core_count *= scale;
  scenario.stream.expected_viewers = scale_count(scenario.stream.expected_viewers, scale);
  for (FogGroup& group : scenario.fog) group.count = scale_count(group.count, scale);
  for (PlayerGroup& group : scenario.players) group.count = scale_count(group.count, scale);
}

void apply_bitrate_scale(Scenario& scenario, double bitrate_scale) {
  scenario.stream.bitrate_kbps *= bitrate_scale;
  for (double& rate_kbps : scenario.stream.lower_renditions_kbps) rate_kbps *= bitrate_scale;
  scenario.edges.total_mbps *= bitrate_scale;
  for (FogGroup& group : scenario.fog) {
    scale_range(group.uplink_mbps, bitrate_scale);
    group.queue_ms /= bitrate_scale;
  }
  for (PlayerGroup& group : scenario.players) scale_range(group.downlink_mbps, bitrate_scale);
  for (Event& event : scenario.events) {
    event.downlink_mbps *= bitrate_scale;
    event.uplink_mbps *= bitrate_scale;
    event.burst_ms /= bitrate_scale;
  }
}

}  // namespace fogrelay::scenario
