// The report's figures for the requests that edges receive.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "testing/harness/run/shard_result.h"

namespace fogrelay::harness {

// The histogram of the datagrams that players and fog nodes have sent to edges, by the second of
// their arrival. It omits WebRTC's own packets.
inline constexpr std::string_view edge_request_key = "edge_requests";

// `timeline` is the report's. Returns the mean over all seconds with a viewer, and the busiest
// second divided by the largest audience. Both are null if nobody played.
[[nodiscard]] nlohmann::ordered_json describe_edge_requests(const Histogram& request_counts,
                                                            const nlohmann::ordered_json& timeline);

}  // namespace fogrelay::harness
