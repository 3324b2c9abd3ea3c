#include "bench/sockets/swarm.h"

#include <fmt/format.h>
#include <malloc.h>
#include <sys/socket.h>

#include <thread>

#include "bench/sockets/process_group.h"
#include "bench/sockets/tunnel.h"
#include "runtime/clock.h"
#include "runtime/socket_address.h"
#include "runtime/udp_socket.h"

namespace fogrelay::bench {
namespace {

// A thread wakes once per step, and gives each role the scheduled time of each event. A longer
// step makes larger bundles, but delays every packet whose path is shorter than it.
constexpr Duration full_rate_step = 2ms;
constexpr Duration max_step = 5ms;
constexpr Duration max_lag = 10s;  // A thread that is further behind gives up.
constexpr std::size_t heap_size_per_shard = 24 << 20;
constexpr std::size_t heap_size_per_node = 192 << 10;
constexpr std::size_t heap_size_per_probe = 4 << 10;
constexpr int socket_buffer_size = 32 << 20;

// Sends one bundle per destination shard and step, or more if it is full.
class BundlingTunnel final : public Tunnel {
 public:
  BundlingTunnel(const HostState& host, ShardIndex index)
      : Tunnel(host, index),
        deployment_(host.deployment),
        socket_(deployment_.shard_addresses[index], {socket_buffer_size, socket_buffer_size}),
        bundles_(deployment_.get_shard_count()) {}

  [[nodiscard]] std::uint16_t get_port() const { return socket_.get_local_address().port; }

  void set_addresses(const std::vector<Address>& addresses) {
    for (const Address& address : addresses) {
      addresses_.push_back(to_socket_address(address, get_address_family(address)));
    }
  }

  // The kernel may join a server's datagrams (GRO); the result is still a sequence of records.
  void receive_bundles(Shard& shard) {
    while (true) {
      const MutableByteView buffer = get_receive_buffer(shard);
      const ssize_t size = recv(socket_.get_descriptor(), buffer.data(), buffer.size(), 0);
      if (size < 0) return;
      accept_bundle(shard, static_cast<std::size_t>(size));
    }
  }

  void flush_bundles() {
    for (const ShardIndex destination : pending_destinations_) send_bundle(destination);
    pending_destinations_.clear();
  }

 private:
  void send_record(ShardIndex destination, ByteView header, ByteView payload) override {
    Bytes& bundle = bundles_[destination];
    const std::size_t max_size = deployment_.is_server_shard(destination)
                                     ? max_datagram_size
                                     : deployment_.options.max_bundle_size;
    if (bundle.empty()) {
      pending_destinations_.push_back(destination);
    } else if (bundle.size() + header.size() + payload.size() > max_size) {
      send_bundle(destination);
    }
    bundle.insert(bundle.end(), header.begin(), header.end());
    bundle.insert(bundle.end(), payload.begin(), payload.end());
  }

  // A bundle that the kernel refuses shows in the counters as sent and not received.
  void send_bundle(ShardIndex destination) {
    Bytes& bundle = bundles_[destination];
    const SocketAddress& address = addresses_[destination];
    sendto(socket_.get_descriptor(), bundle.data(), bundle.size(), 0, &address.generic,
           address.get_size());
    bundle.clear();
  }

  const Deployment& deployment_;
  UdpSocket socket_;
  std::vector<SocketAddress> addresses_;
  std::vector<Bytes> bundles_;
  std::vector<ShardIndex> pending_destinations_;
};

// The first access to a page costs up to 20 us in a virtual machine, and growing a heap blocks the
// page faults of every thread. So each thread's heap is made resident before the launch, and stays.
void keep_heaps_resident() {
  mallopt(M_TOP_PAD, 64 << 20);
  mallopt(M_TRIM_THRESHOLD, std::numeric_limits<int>::max());
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
}

void touch_heap(std::size_t size) {
  constexpr std::size_t block_size = 1 << 20;
  const std::vector<Bytes> blocks(size / block_size, Bytes(block_size));
}

void run_swarm_shard(const HostState& host, ShardIndex index) {
  const RunPlan& plan = host.plan;
  const Duration step = std::clamp(scale_duration(full_rate_step, 1 / plan.options.bitrate_scale),
                                   full_rate_step, max_step);
  BundlingTunnel tunnel(host, index);
  Shard shard(plan, host.deployment.placement,
              {index, step, tunnel, host.progress[index], host.origin_ledger[0]});
  touch_heap(heap_size_per_shard +
             (plan.options.has_payloads ? heap_size_per_node : heap_size_per_probe) *
                 host.deployment.placement.shard_nodes[index].size());
  const Duration launch = host.wait_for_launch(index, tunnel.get_port()).time_since_epoch();
  tunnel.set_addresses(host.get_shard_addresses());

  Duration worst_lateness{};
  while (shard.get_time() < plan.get_end_time()) {
    const TimePoint start = shard.get_time();
    const TimePoint end = std::min(start + step, plan.get_end_time());
    std::this_thread::sleep_for(end - (get_monotonic_time() - launch));
    tunnel.receive_bundles(shard);
    const std::size_t packet_count = shard.advance_to(end);
    tunnel.flush_bundles();
    // Every packet of the step counts with the lateness of the earliest possible one.
    const Duration lateness = get_monotonic_time() - launch - start;
    shard.get_recorder().record_lateness(lateness, packet_count + 1);
    worst_lateness = std::max(worst_lateness, lateness);
    if (start.time_since_epoch() / 1s != end.time_since_epoch() / 1s) {
      host.progress[index].lateness = std::exchange(worst_lateness, 0s);
    }
    if (lateness > max_lag) {
      shard.get_recorder().record_invalid_reason(
          fmt::format("a swarm thread fell {:g} s behind at {:.0f} s", to_seconds(max_lag),
                      to_seconds(plan.to_run_time(start))));
      break;
    }
  }
  host.write_result(index, shard.finish_run());
}

}  // namespace

void run_swarm(const HostState& host) {
  keep_heaps_resident();
  std::vector<std::jthread> threads;
  for (const ShardIndex index :
       host.deployment.get_host_shards(host.deployment.options.host_index)) {
    if (host.deployment.is_server_shard(index)) continue;
    threads.emplace_back(
        [&host, index] { exit_on_exception([&] { run_swarm_shard(host, index); }); });
  }
}

}  // namespace fogrelay::bench
