// The report's figures of the servers' load and of the real hosts; see docs/bench.md.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "testing/harness/run/shard_result.h"

namespace fogrelay::harness {

// True if add_server_loads uses the metric, so that ShardResult::server_samples must have it.
[[nodiscard]] bool is_server_load_metric(std::string_view name);
// Adds `servers` to `report`, and the figures of each site's servers to its `sites`.
void add_server_loads(const MetricSeries& samples, nlohmann::ordered_json& report);
// Returns the report's `hosts`.
[[nodiscard]] nlohmann::ordered_json describe_hosts(std::vector<ThreadTimes> threads,
                                                    const ClockHolds& clock_holds);

}  // namespace fogrelay::harness
