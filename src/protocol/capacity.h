// The capacity arithmetic that edges, fog nodes and the planner share.
#pragma once

#include "core/settings.h"

namespace fogrelay {

struct StripeCost {
  double bytes_per_second = 0;  // On the wire, over IPv4 and UDP.
  Duration chunk_interval{};
};

// The payload rate that capacity is sized for. Queues absorb a peak slightly above it.
[[nodiscard]] Bitrate get_planning_rate(const Settings& settings, Bitrate mean_rate,
                                        Bitrate peak_rate);
[[nodiscard]] StripeCost get_stripe_cost(const Settings& settings, Bitrate payload_rate);
// The cost of a stripe to a destination with this Address::get_wire_overhead, relative to IPv4.
[[nodiscard]] double get_stripe_weight(const Settings& settings, std::size_t wire_overhead);
// How many stripes an upload carries. Both rates are in bytes per second.
[[nodiscard]] std::uint32_t get_slot_count(double upload_rate, double stripe_rate);

}  // namespace fogrelay
