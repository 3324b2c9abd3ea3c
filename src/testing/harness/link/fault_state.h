// The combined effect of the events that are in force on one node.
#pragma once

#include <bitset>
#include <limits>
#include <map>
#include <span>

#include "testing/harness/world/world.h"

namespace fogrelay::harness {

inline constexpr std::size_t path_mtu = 1500;

struct FaultState {
  bool is_down = false;
  bool is_paused = false;
  bool is_lying = false;
  bool is_isolated = false;                // Partitioned from everything, etcd included.
  std::uint8_t unreachable_role_mask = 0;  // Bit n stands for Role n.
  std::size_t max_udp_wire_size = path_mtu;
  double rate_ratio = 1;
  double max_rate_mbps = std::numeric_limits<double>::infinity();
  double policed_rate_mbps = std::numeric_limits<double>::infinity();
  Duration policer_burst{};
  std::map<std::uint32_t, double> peering_ratios;  // By destination ISP, of the uplink's rate.
  Duration extra_delay{};                          // Of each packet that the node sends.
  double run_fraction = 1;
  Duration cpu_period{};  // The longest of the cpu_limit events.
  std::bitset<scenario::max_rendition_count> stopped_renditions;  // Of an origin's input.
  double extra_loss = 0;
  double chunk_drop_probability = 0;
  double packet_drop_probability = 0;
  double flip_probability = 0;
  double replay_probability = 0;

  [[nodiscard]] bool tampers_with_stripes() const {
    return chunk_drop_probability + packet_drop_probability + flip_probability +
               replay_probability >
           0;
  }
};

[[nodiscard]] std::uint8_t get_role_mask(scenario::TargetRole role);
// `event_indices` index scenario.events.
[[nodiscard]] FaultState combine_events(const scenario::Scenario& scenario,
                                        std::span<const std::uint16_t> event_indices);

}  // namespace fogrelay::harness
