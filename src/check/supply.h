// The true state and capacity of nodes over time, from the planned faults.
#pragma once

#include "check/run_description.h"

namespace fogrelay::check {

// True if the node is crashed, frozen or cut off from all roles at every time in [start, end].
[[nodiscard]] bool is_failed_throughout(const NodeDescription& node, RunTime start, RunTime end);
// True if the node is crashed, frozen or cut off from `peer_role` at some time in [start, end].
[[nodiscard]] bool is_ever_unreachable(const NodeDescription& node, Role peer_role, RunTime start,
                                       RunTime end);
// The link's rate at `time`, with slowdowns.
[[nodiscard]] Bitrate get_true_cap(const NodeDescription& node, RunTime time);
// The most viewers that the supply could carry at its worst moment, with no headers or loss.
[[nodiscard]] std::uint64_t compute_bound_viewers(const RunDescription& description);

}  // namespace fogrelay::check
