// The true state and capacity of nodes over time, from the planned faults.
#pragma once

#include "testing/checker/session_record.h"

namespace fogrelay::checker {

[[nodiscard]] constexpr std::string_view get_outage_name(OutageKind kind) {
  return std::array{"crash", "pause", "partition"}.at(static_cast<std::size_t>(kind));
}
[[nodiscard]] std::vector<NodeIndex> list_edges(const RunDescription& description);
// True if the node is crashed, frozen or cut off from all roles at every time in [start, end].
[[nodiscard]] bool is_failed_throughout(const NodeDescription& node, RunTime start, RunTime end);
// True if the node is crashed, frozen or cut off from `peer_role` at some time in [start, end].
[[nodiscard]] bool is_ever_unreachable(const NodeDescription& node, Role peer_role, RunTime start,
                                       RunTime end);
[[nodiscard]] bool is_ever_frozen(const NodeDescription& node, Period period);
// True if a fault separates the two nodes at some time in `period`.
[[nodiscard]] bool is_path_cut(const RunDescription& description, NodeIndex player, NodeIndex edge,
                               Period period);
// True if a fault separates the player from every edge, each at some time in `period`.
[[nodiscard]] bool is_impaired(const RunDescription& description, NodeIndex player, Period period,
                               std::optional<NodeIndex> ignored_edge = std::nullopt);

// The maximal parts of `period` in which faults separate the player from all edges at once.
[[nodiscard]] std::vector<Period> find_impairments(const RunDescription& description,
                                                   NodeIndex player, Period period);

// The sum of the node's delay spikes that overlap `period`.
[[nodiscard]] Duration get_extra_delay(const NodeDescription& node, Period period);

struct RatioRange {
  double minimum = 1;
  double maximum = 1;
};
// The range, over `period`, of the product of the changes in force.
[[nodiscard]] RatioRange get_ratio_range(const std::vector<RateChange>& changes, Period period);
// The track's highest rate in `period`, with packet headers, in bits per second.
[[nodiscard]] double get_peak_wire_rate(const RunDescription& description, Period period,
                                        TrackId track);
// The lesser of the configured and the lowest true upload in `period`, in bits per second.
[[nodiscard]] double get_lowest_capacity(const NodeDescription& node, Period period);
// True if the true upload is below the configured one at some time in `period`.
[[nodiscard]] bool has_lost_capacity(const NodeDescription& node, Period period);
// The link's rate at `time`, with slowdowns.
[[nodiscard]] Bitrate get_true_cap(const NodeDescription& node, RunTime time);
// The most viewers that the supply could carry at its worst moment, with no headers or loss.
[[nodiscard]] std::uint64_t compute_bound_viewers(const RunDescription& description);

}  // namespace fogrelay::checker
