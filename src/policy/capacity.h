// The capacity arithmetic that edges, fog nodes and the planner share.
#pragma once

#include <optional>

#include "base/settings.h"
#include "policy/byte_rate.h"

namespace fogrelay::inline policy {

inline constexpr std::uint32_t max_slot_count = 8192;  // Of one fog node.

// Of the declared peak rate to the mean rate, where an operator gives only the mean.
inline constexpr double default_peak_ratio = 1.25;

// The share by which the stream's rate rises while a standing backlog drains through the reserve.
inline constexpr double backlog_drain_ratio = 0.04;

// A random demand is planned at this many standard deviations above its mean.
inline constexpr double planned_deviation_count = 2;

inline constexpr double bytes_per_kilobit = 125;
// The range of a declared buffer, at the mean rate. A value outside it is in the wrong unit.
inline constexpr Duration min_declared_buffer = 10ms;
inline constexpr Duration max_declared_buffer = 10s;

// What the operator declares about one track. Rates and sizes are of the payload.
struct StreamContract {
  Bitrate mean_rate;                 // With a buffer, the encoder's -maxrate.
  std::optional<Bitrate> peak_rate;  // The highest one-second rate.
  // In bytes: the largest backlog at mean_rate, which is the encoder's -bufsize.
  std::optional<std::uint64_t> buffer_size;

  bool operator==(const StreamContract&) const = default;
};

struct StripeCost {
  ByteRate rate;  // Over IPv4 and UDP.
  Duration chunk_interval{};
};

// How far the stream may fall behind its schedule, for all causes together.
[[nodiscard]] inline Duration get_backlog_budget(const Settings& settings) {
  return settings.playout_deadline / 2;
}
// With a longer backlog no lost stripe could be repaired in time, so nodes discard the excess.
[[nodiscard]] inline Duration get_discard_backlog(const Settings& settings) {
  return get_backlog_budget(settings) * 7 / 5;
}
// The part of the budget for the stream's own peaks and keyframes.
[[nodiscard]] inline Duration get_stream_backlog_limit(const Settings& settings) {
  return get_backlog_budget(settings) * 4 / 5;
}
// The most that a stream within its contract leaves, with a long peak or with a peak after a stall.
[[nodiscard]] inline Duration get_max_backlog(const Settings& settings) {
  return get_backlog_budget(settings) * 5 / 4;
}
// The declared peak rate. If neither it nor a buffer is declared, default_peak_ratio applies.
[[nodiscard]] std::optional<Bitrate> find_peak_rate(const StreamContract& contract);
// The payload rate that capacity is sized for: settings.peak_absorption below the peak rate, or
// less if a declared buffer keeps the stream within get_stream_backlog_limit at that rate. It is at
// least the mean rate.
[[nodiscard]] Bitrate get_planning_rate(const Settings& settings, const StreamContract& contract);
// The time limit of a chunk below its stream's highest rendition. Such chunks fill slowly, and each
// must leave time for a switch within the playout deadline. See journal/national-match-day.md.
[[nodiscard]] Duration get_lower_chunk_duration_limit(const Settings& settings);
// Assumes that limit, so it may overestimate the headers of a highest rendition.
[[nodiscard]] StripeCost get_stripe_cost(const Settings& settings, Bitrate payload_rate);
// What a track of a ladder adds to its planning rate. Each keyframe ends a chunk early, and this
// allows for one more chunk a second.
[[nodiscard]] Bitrate get_switch_overhead_rate();
// The cost of a stripe to a destination with this Address::get_wire_overhead, relative to IPv4.
[[nodiscard]] double get_stripe_weight(const Settings& settings, std::size_t wire_overhead);
// By how much the share of fog capacity that a cut takes may exceed the share `node_share` of the
// nodes: it takes whole nodes, and may hit large ones. `size_variation` is the standard deviation
// of the nodes' slot counts over their mean.
[[nodiscard]] double get_cut_excess(double node_share, double node_count, double size_variation);
// Edge capacity for a cut. The margin that admission leaves anyway covers part of the excess, and
// so do the fog slots that carry `revocable_rate` of extra stripes.
[[nodiscard]] ByteRate get_cut_reserve(const Settings& settings, double node_share,
                                       double cut_excess, ByteRate fog_load, ByteRate edge_capacity,
                                       ByteRate revocable_rate = {});
// How many stripes an upload carries. Both rates are in bytes per second.
[[nodiscard]] double get_fractional_slot_count(double upload_rate, double stripe_rate);
[[nodiscard]] std::uint32_t get_slot_count(double upload_rate, double stripe_rate);

// True if so many fog slots are idle that the next joins will not displace revocable stripes. Those
// then replace lost stripes, and their players need no reserve for repairs.
[[nodiscard]] bool keeps_redundancy(ByteRate fog_load, ByteRate fog_capacity);

}  // namespace fogrelay::inline policy
