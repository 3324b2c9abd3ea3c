#include "testing/harness/link/fault_state.h"

namespace fogrelay::harness {
namespace {

void add_independent_probability(double& probability, double other_probability) {
  probability = 1 - (1 - probability) * (1 - other_probability);
}

void add_event(FaultState& state, const scenario::Event& event) {
  switch (event.kind) {
    case scenario::EventKind::power_cut:
    case scenario::EventKind::kill:
    case scenario::EventKind::leave:
    case scenario::EventKind::restart:
      state.is_down = true;
      break;
    case scenario::EventKind::pause:
      state.is_paused = true;
      break;
    case scenario::EventKind::partition:
      state.unreachable_role_mask |= get_role_mask(event.from_role);
      state.is_isolated |= event.from_role == scenario::TargetRole::all;
      break;
    case scenario::EventKind::fog_drop:
      add_independent_probability(event.unit == scenario::DropUnit::chunk
                                      ? state.chunk_drop_probability
                                      : state.packet_drop_probability,
                                  event.drop);
      break;
    case scenario::EventKind::fog_corrupt:
      add_independent_probability(event.mode == scenario::CorruptMode::flip
                                      ? state.flip_probability
                                      : state.replay_probability,
                                  event.rate);
      break;
    case scenario::EventKind::fog_slow:
      state.rate_ratio *= event.uplink_ratio;
      break;
    case scenario::EventKind::fog_policer:
      if (event.uplink_mbps < state.policed_rate_mbps) {
        state.policed_rate_mbps = event.uplink_mbps;
        state.policer_burst = from_seconds(event.burst_ms / 1000);
      }
      break;
    case scenario::EventKind::isp_congestion:
      state.peering_ratios.try_emplace(event.to_isp, 1).first->second *= event.uplink_ratio;
      break;
    case scenario::EventKind::edge_slow:
      state.rate_ratio *= event.capacity_ratio;
      break;
    case scenario::EventKind::player_loss:
      add_independent_probability(state.extra_loss, event.loss);
      break;
    case scenario::EventKind::player_lie:
      state.is_lying = true;
      break;
    case scenario::EventKind::path_mtu:
      state.max_udp_wire_size = std::min<std::size_t>(state.max_udp_wire_size, event.bytes);
      break;
    case scenario::EventKind::delay_spike:
      state.extra_delay += from_seconds(event.delay_ms / 1000);
      break;
    case scenario::EventKind::player_slow:
      state.max_rate_mbps = std::min(state.max_rate_mbps, event.downlink_mbps);
      break;
    case scenario::EventKind::cpu_limit:
      state.run_fraction *= event.run_fraction;
      state.cpu_period = std::max(state.cpu_period, from_seconds(event.period_ms / 1000));
      break;
    case scenario::EventKind::rendition_outage:
      state.stopped_renditions.set(event.rendition_index);
      break;
    case scenario::EventKind::bitrate_change:
    case scenario::EventKind::encoder_stall:
    case scenario::EventKind::control:
    case scenario::EventKind::change_account:
    case scenario::EventKind::token_expiry:
      break;
  }
}

}  // namespace

std::uint8_t get_role_mask(scenario::TargetRole role) {
  if (role == scenario::TargetRole::all) return (1U << role_count) - 1;
  if (role == scenario::TargetRole::site) {
    return (1U << static_cast<unsigned>(Role::edge)) |
           (1U << static_cast<unsigned>(Role::scheduler));
  }
  return 1U << static_cast<unsigned>(role);
}

FaultState combine_events(const scenario::Scenario& scenario,
                          std::span<const std::uint16_t> event_indices) {
  FaultState state;
  for (const std::uint16_t index : event_indices) add_event(state, scenario.events[index]);
  return state;
}

}  // namespace fogrelay::harness
