#include "testing/swarm/swarm.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

#include "drivers/posix/process_group.h"
#include "testing/harness/run/heap.h"
#include "testing/swarm/bundle_socket.h"
#include "testing/swarm/thread_timer.h"
#include "testing/swarm/tunnel.h"

namespace fogrelay::swarm {
namespace {

// A thread wakes once per step, and gives each role the scheduled time of each event. A longer
// step makes larger bundles, but delays every packet whose path is shorter than it.
constexpr Duration full_rate_step = 2ms;
constexpr Duration max_step = 5ms;
constexpr Duration max_batch_duration = 16ms;
constexpr Duration max_lag = 10s;         // A thread that is further behind gives up.
constexpr int player_nice_increment = 5;  // Linux keeps a nice value for each thread.
constexpr std::size_t heap_size_per_shard = 64 << 20;
constexpr std::size_t heap_size_per_node = 512 << 10;
constexpr std::size_t heap_size_per_probe = 16 << 10;

// Sends one bundle per destination shard and step, or more if it is full.
class BundlingTunnel final : public Tunnel {
 public:
  BundlingTunnel(const HostState& host, harness::ShardIndex index)
      : Tunnel(host, index),
        deployment_(host.deployment),
        socket_(deployment_.shard_addresses[index]) {}

  [[nodiscard]] BundleSocket& get_socket() { return socket_; }

  void set_addresses(const std::vector<Address>& addresses) {
    for (harness::ShardIndex shard = 0; shard < addresses.size(); ++shard) {
      socket_.add_destination(addresses[shard], deployment_.get_max_bundle_size(shard));
    }
  }

  void receive_bundles(harness::Shard& shard) {
    while (const std::size_t size = socket_.receive_bundle(get_receive_buffer(shard))) {
      accept_bundle(shard, size);
    }
  }

 private:
  void send_record(harness::ShardIndex destination, ByteView header, ByteView payload) override {
    socket_.add_record(destination, header, payload);
  }

  const Deployment& deployment_;
  BundleSocket socket_;
};

// A swarm that needs most of the cores gives each thread its own. Two threads that the kernel puts
// on one core would both fall behind.
void pin_thread(const Deployment& deployment, harness::ShardIndex index) {
  cpu_set_t cores;
  posix::check_system_call(sched_getaffinity(0, sizeof(cores), &cores), "cannot read the affinity");
  const int core_count = CPU_COUNT(&cores);
  const auto thread_count =
      static_cast<int>(deployment.get_shard_count() - deployment.server_count);
  if (deployment.is_distributed() || thread_count >= core_count ||
      4 * thread_count <= 3 * core_count)
    return;
  auto remaining_count = static_cast<int>(index - deployment.server_count);
  for (int core = CPU_SETSIZE - 1; core >= 0; --core) {
    if (CPU_ISSET(core, &cores) && remaining_count-- != 0) CPU_CLR(core, &cores);
  }
  posix::check_system_call(sched_setaffinity(0, sizeof(cores), &cores), "cannot set the affinity");
}

void run_swarm_shard(const HostState& host, harness::ShardIndex index) {
  const harness::RunPlan& plan = host.plan;
  const Duration step = std::clamp(scale_duration(full_rate_step, 1 / plan.options.bitrate_scale),
                                   full_rate_step, max_step);
  pin_thread(host.deployment, index);
  // A late server or fog node lowers its capacity, which adds load. Players therefore yield to
  // them.
  const std::vector<harness::NodeIndex>& nodes = host.deployment.placement.shard_nodes[index];
  if (!nodes.empty() && plan.world.get_node(nodes.front()).role == Role::player)
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + player_nice_increment);
  // The first access to a page costs up to 20 us in a virtual machine, and growing a heap blocks
  // the page faults of every thread. So the heap is made resident before the launch, unless
  // time dilation shortens those delays.
  const bool is_dilated = plan.options.time_dilation > 1;
  const std::size_t heap_size =
      heap_size_per_shard +
      (plan.options.has_payloads ? heap_size_per_node : heap_size_per_probe) * nodes.size();
  harness::reserve_heap(heap_size, is_dilated ? 0 : heap_size);
  BundlingTunnel tunnel(host, index);
  harness::Shard shard(
      plan, host.deployment.placement,
      {.index = index,
       .step = step,
       .carrier = tunnel,
       .progress = host.progress[index],
       .origin_ledger = host.origin_ledger[0],
       .max_batch_duration =
           host.deployment.is_distributed() && !is_dilated ? 0ms : max_batch_duration,
       .shares_signature_checks = host.deployment.shares_signature_checks});
  const RunClock clock = host.wait_for_launch(index, tunnel.get_socket().get_port());
  tunnel.set_addresses(host.get_shard_addresses());

  ThreadTimer timer(host, index);
  Duration worst_lateness{};
  while (shard.get_time() < plan.get_end_time()) {
    const TimePoint start = shard.get_time();
    const TimePoint end = std::min(start + step, plan.get_end_time());
    timer.measure_wait([&] { clock.sleep_until(end); });
    tunnel.receive_bundles(shard);
    const std::size_t packet_count = shard.advance_to(end);
    tunnel.get_socket().flush_bundles();
    // Every packet of the step counts with the lateness of the earliest possible one.
    const Duration lateness = clock.get_time() - start;
    host.shard_times[index] = end;
    timer.record_progress(end, tunnel.get_socket().get_call_duration());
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
  std::vector<std::jthread> threads;
  for (const harness::ShardIndex index :
       host.deployment.get_host_shards(host.deployment.options.host_index)) {
    if (host.deployment.is_server_shard(index)) continue;
    threads.emplace_back(
        [&host, index] { posix::exit_on_exception([&] { run_swarm_shard(host, index); }); });
  }
}

}  // namespace fogrelay::swarm
