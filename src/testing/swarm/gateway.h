// `--gateway`: one process per host that carries all its traffic with other hosts.
//
// Among hundreds of hosts, each pair exchanges too few packets to bundle, and a virtual network
// charges per packet. So the hosts form a square grid, and a record travels along its source's row
// and then along its destination's column. A gateway then has about 2 sqrt(n) peers.
//
// With time dilation, a step fills its bundles anyway. Records then take one hop over GatewayLinks,
// which lose nothing and hold the clock instead.
#pragma once

#include "testing/swarm/host_state.h"

namespace fogrelay::swarm {

// The next host on the way from `host` to another one.
[[nodiscard]] HostIndex get_next_hop(HostIndex host, HostIndex destination, HostIndex host_count);

// Returns at the end of the run.
void run_gateway(const HostState& host);

}  // namespace fogrelay::swarm
