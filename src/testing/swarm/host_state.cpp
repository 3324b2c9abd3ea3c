#include "testing/swarm/host_state.h"

#include <fmt/format.h>
#include <malloc.h>
#include <sys/resource.h>

#include <ctime>
#include <thread>

namespace fogrelay::swarm {

double get_peak_resident_mib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_maxrss) / 1024;
}

HostState::HostState(const harness::RunPlan& run_plan, const Deployment& run_deployment,
                     std::filesystem::path directory)
    : plan(run_plan),
      deployment(run_deployment),
      work_directory(std::move(directory)),
      bound_ports(deployment.get_shard_count()),
      shard_times(deployment.get_shard_count() + 1),
      progress(deployment.get_shard_count()),
      second_count(std::chrono::ceil<std::chrono::seconds>(plan.description.duration).count()),
      thread_times(shard_times.size() * second_count) {}

std::vector<harness::ShardIndex> HostState::list_threads() const {
  std::vector<harness::ShardIndex> shards =
      deployment.get_host_shards(deployment.options.host_index);
  if (deployment.options.uses_gateway) shards.push_back(deployment.get_shard_count());
  return shards;
}

RunClock HostState::wait_for_launch(harness::ShardIndex shard, std::uint16_t port) const {
  bound_ports[shard] = port;
  return wait_for_launch();
}

RunClock HostState::wait_for_launch() const {
  while (launch_time_us[0] == 0) std::this_thread::sleep_for(5ms);
  const DilationRamp ramp{
      .start_dilation = deployment.options.start_dilation.value_or(plan.options.time_dilation),
      .end_dilation = plan.options.time_dilation,
      .start_time = plan.to_harness_time(0s),
      .end_time = plan.to_harness_time(plan.description.last_join_end)};
  return {TimePoint{Duration{launch_time_us[0].load()}}, ramp, paced_time[0]};
}

std::vector<Address> HostState::get_shard_addresses() const {
  std::vector<Address> addresses = deployment.shard_addresses;
  for (harness::ShardIndex shard = 0; shard < addresses.size(); ++shard) {
    if (bound_ports[shard] != 0) addresses[shard].port = bound_ports[shard];
  }
  if (deployment.options.uses_gateway)
    addresses.push_back(deployment.get_gateway_address(deployment.options.host_index));
  return addresses;
}

void HostState::write_result(harness::ShardIndex shard, harness::ShardResult result) const {
  shard_times[shard] = plan.get_end_time();
  if (shard == 0)
    result.counters["real_duration_s"] = to_seconds(posix::get_monotonic_time().time_since_epoch() -
                                                    Duration{launch_time_us[0].load()});
  const bool is_server = deployment.is_server_shard(shard);
  timespec cpu_time{};
  clock_gettime(is_server ? CLOCK_PROCESS_CPUTIME_ID : CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  const double cpu_s =
      static_cast<double>(cpu_time.tv_sec) + static_cast<double>(cpu_time.tv_nsec) / 1e9;
  const std::vector<harness::NodeIndex>& nodes = deployment.placement.shard_nodes[shard];
  const auto get_name = [&](harness::NodeIndex node) {
    return get_role_name(plan.world.get_node(node).role);
  };
  if (!nodes.empty() && get_name(nodes.front()) == get_name(nodes.back()))
    result.counters[fmt::format("{}_cpu_s", get_name(nodes.front()))] = cpu_s;
  if (is_server) {
    result.counters[fmt::format("{}_memory_mib", get_name(shard))] =
        get_peak_resident_mib() - inherited_resident_mib;
  } else {
    result.counters["swarm_cpu_s"] = cpu_s;
    if (shard == deployment.get_host_shards(deployment.options.host_index).back())
      result.counters["swarm_memory_mib"] = static_cast<double>(mallinfo2().uordblks) / (1 << 20);
  }
  harness::write_shard_result(get_result_path(shard), result);
}

std::filesystem::path HostState::get_result_path(harness::ShardIndex shard) const {
  return work_directory / harness::get_result_file_name(shard);
}

}  // namespace fogrelay::swarm
