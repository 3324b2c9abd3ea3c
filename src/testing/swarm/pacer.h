// The clock of a run with `--time-dilation K`. Host 0 advances it by 1 s in K real seconds, but
// never by more than a few milliseconds beyond the slowest shard of any host. A machine that is too
// slow for K therefore lengthens the run, and does not change its result.
#pragma once

#include <stop_token>

#include "testing/swarm/host_state.h"

namespace fogrelay::swarm {

// Sets host.paced_time until the end of the run. Call it after the launch is set. Throws
// std::runtime_error if the clock stands still for a minute. The result is empty except on host 0.
harness::ClockHolds run_pacer(const HostState& host, const std::stop_token& stop_token);

}  // namespace fogrelay::swarm
