// Where each node of a `--mode sockets` run executes: its host, its shard and the shard's address.
// Shard n below the server count is server n, in a process of its own. Each further shard is one
// thread of a host's swarm process.
#pragma once

#include "testing/harness/host/shard.h"

namespace fogrelay::swarm {

using HostIndex = std::uint32_t;

struct SocketsOptions {
  // Each host's IP address and first UDP port. Empty: this machine alone, on free loopback ports.
  std::vector<Address> hosts;
  HostIndex host_index = 0;
  Duration start_time{};  // With `hosts`: the launch, since the Unix epoch on host 0's clock.
  // Each site's servers run this many hosts after the host of their pool.
  HostIndex server_host_offset = 0;
  std::size_t max_bundle_size = 58'000;
  // See gateway.h. It is off because it adds up to 15 ms between hosts, and a lost host takes other
  // hosts' traffic with it. Turn it on beyond about 50 hosts; see journal/scale-out.md.
  bool uses_gateway = false;
  // With time dilation, the clock waits for a shard that is this far behind. The default is below
  // the lateness of a valid run. Raise it beyond about ten hosts, where some host is always
  // stalled; see journal/million-viewers.md.
  Duration max_lag = 6ms;
  // See DilationRamp. It saves a seventh of million.toml's time. It is not set by default, because
  // the first seconds of other scenarios can be their busiest; see journal/sockets-cpu.md.
  std::optional<double> start_dilation;
  // Keeps Deployment::shares_signature_checks false. Players then need 40% more CPU time, which 32
  // cores lack for match day's full size. Set it to measure them; see journal/sockets-cpu.md.
  bool has_own_signature_checks = false;
};

class Deployment {
 public:
  // Throws std::invalid_argument if `sockets_options` is inconsistent.
  Deployment(const harness::RunPlan& plan, SocketsOptions sockets_options);

  [[nodiscard]] bool is_distributed() const { return !options.hosts.empty(); }
  [[nodiscard]] harness::ShardIndex get_shard_count() const { return shard_hosts.size(); }
  [[nodiscard]] bool is_server_shard(harness::ShardIndex shard) const {
    return shard < server_count;
  }
  // A server's event loop accepts only datagrams of the size that roles send.
  [[nodiscard]] std::size_t get_max_bundle_size(harness::ShardIndex shard) const {
    return is_server_shard(shard) ? max_datagram_size : options.max_bundle_size;
  }
  [[nodiscard]] Address get_gateway_address(HostIndex host) const;
  [[nodiscard]] std::vector<harness::ShardIndex> get_host_shards(HostIndex host) const;

  SocketsOptions options;
  harness::ShardIndex server_count;
  harness::Placement placement;
  // True if the threads are too few for a signature check in each player; see harness::ShardSetup.
  bool shares_signature_checks = false;
  std::vector<HostIndex> shard_hosts;
  std::vector<Address> shard_addresses;  // On one machine the ports are 0: the kernel picks them.
};

}  // namespace fogrelay::swarm
