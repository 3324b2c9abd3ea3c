#include "testing/swarm/supervisor.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <thread>

#include "drivers/posix/clock.h"
#include "testing/swarm/gateway.h"
#include "testing/swarm/launch_clock.h"
#include "testing/swarm/pacer.h"
#include "testing/swarm/real_origin_backend.h"
#include "testing/swarm/server_process.h"
#include "testing/swarm/swarm.h"
#include "testing/swarm/thread_timer.h"

namespace fogrelay::swarm {
namespace {

constexpr Duration poll_interval = 20ms;
constexpr Duration local_launch_delay = 50ms;
constexpr Duration exit_timeout = 120s;  // After the end of the run.

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "fogrelay-bench-XXXXXX";
    posix::check_system_call(mkdtemp(name.data()) == nullptr ? -1 : 0, "cannot create " + name);
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Defers SIGINT and SIGTERM to check_signals, so that the directory is removed.
class SignalGuard {
 public:
  SignalGuard() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals_, &previous_signals_);
  }
  SignalGuard(const SignalGuard&) = delete;
  SignalGuard& operator=(const SignalGuard&) = delete;
  ~SignalGuard() { pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr); }

  void check_signals() const {
    const timespec no_wait{};
    if (const int number = sigtimedwait(&signals_, nullptr, &no_wait); number > 0) {
      throw std::runtime_error(fmt::format("the run was interrupted by signal {}", number));
    }
  }

 private:
  sigset_t signals_{};
  sigset_t previous_signals_{};
};

void start_shards(HostState& host, std::span<const harness::ShardIndex> shards,
                  posix::ProcessGroup& processes) {
  const harness::World& world = host.plan.world;
  for (const harness::ShardIndex shard : shards) {
    if (!host.deployment.is_server_shard(shard)) continue;
    processes.fork_function(fmt::format("{}-{}", get_role_name(world.get_node(shard).role),
                                        world.get_role_index(shard)),
                            [&] {
                              host.inherited_resident_mib = get_peak_resident_mib();
                              run_server(host, shard);
                            });
  }
  if (host.deployment.options.uses_gateway)
    processes.fork_function("gateway", [&] { run_gateway(host); });
  processes.fork_function("swarm", [&] { run_swarm(host); });
}

}  // namespace

void run_on_sockets(
    const harness::RunPlan& plan, const Deployment& deployment,
    const std::function<void(harness::ShardIndex, const harness::ShardResult&)>& handle_result) {
  const SignalGuard signals;
  const TemporaryDirectory directory;
  HostState host(plan, deployment, directory.get_path());
  std::optional<EtcdCluster> etcd_cluster;
  posix::ProcessGroup etcd_processes;
  if (plan.get_scenario().origin_count > 1 && deployment.options.host_index == 0) {
    etcd_cluster = start_etcd(etcd_processes, directory.get_path());
    host.etcd_endpoints = etcd_cluster->client_addresses;
  }
  const std::vector<harness::ShardIndex> shards =
      deployment.get_host_shards(deployment.options.host_index);
  posix::ProcessGroup processes;
  start_shards(host, shards, processes);
  const auto poll_children = [&] {
    signals.check_signals();
    etcd_processes.check_children();
    processes.check_children();
    return !processes.has_children();
  };

  while (std::ranges::any_of(
      shards, [&](harness::ShardIndex shard) { return host.bound_ports[shard] == 0; })) {
    poll_children();
    std::this_thread::sleep_for(poll_interval);
  }
  const TimePoint launch_time = deployment.is_distributed()
                                    ? agree_on_launch_time(deployment.options, poll_children)
                                    : posix::get_monotonic_time() + local_launch_delay;
  host.launch_time_us[0] = launch_time.time_since_epoch().count();

  const RunClock clock = host.wait_for_launch();
  std::packaged_task<harness::ClockHolds(const std::stop_token&)> pacer_task{
      std::bind_front(run_pacer, std::cref(host))};
  std::future<harness::ClockHolds> pacer_result = pacer_task.get_future();
  harness::ClockHolds clock_holds;
  std::jthread pacer = clock.is_paced() ? std::jthread{std::move(pacer_task)} : std::jthread{};
  TimePoint exit_deadline = infinite_future;
  TimePoint progress_time = plan.to_harness_time(0s);
  while (!poll_children()) {
    std::this_thread::sleep_for(poll_interval);
    const TimePoint now = clock.get_time();
    if (now >= std::min(progress_time + poll_interval, plan.get_end_time()) &&
        progress_time <= plan.get_end_time()) {
      harness::print_progress(plan, progress_time, host.progress);
      progress_time += 1s;
    }
    if (pacer_result.valid() && pacer_result.wait_for(0s) == std::future_status::ready)
      clock_holds = pacer_result.get();
    if (now >= plan.get_end_time())
      exit_deadline = std::min(exit_deadline, posix::get_monotonic_time() + exit_timeout);
    if (posix::get_monotonic_time() > exit_deadline) {
      throw std::runtime_error(fmt::format("a process still ran {:g} s after the end of the run",
                                           to_seconds(exit_timeout)));
    }
  }
  pacer.request_stop();
  if (clock.is_paced() && pacer_result.valid()) clock_holds = pacer_result.get();
  for (const harness::ShardIndex shard : shards) {
    harness::ShardResult result = harness::read_shard_result(host.get_result_path(shard));
    if (shard == shards.front()) {
      result.threads = collect_thread_times(host);
      result.clock_holds = clock_holds;
    }
    handle_result(shard, result);
  }
}

}  // namespace fogrelay::swarm
