#include "testing/swarm/thread_timer.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include "testing/harness/run/core_count.h"

namespace fogrelay::swarm {
namespace {

double convert_to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

// A swarm thread is named after the role of its nodes, and numbered within its host.
std::string format_thread_name(const HostState& host, harness::ShardIndex shard) {
  const Deployment& deployment = host.deployment;
  const harness::World& world = host.plan.world;
  if (shard == deployment.get_shard_count()) return "gateway";
  if (deployment.is_server_shard(shard)) {
    return fmt::format("{}-{}", get_role_name(world.get_node(shard).role),
                       world.get_role_index(shard));
  }
  const std::vector<harness::NodeIndex>& nodes = deployment.placement.shard_nodes[shard];
  const bool has_one_role =
      !nodes.empty() && world.get_node(nodes.front()).role == world.get_node(nodes.back()).role;
  const auto hosts =
      std::span{deployment.shard_hosts}.first(shard).subspan(deployment.server_count);
  return fmt::format("{}-{}",
                     has_one_role ? get_role_name(world.get_node(nodes.front()).role) : "swarm",
                     std::ranges::count(hosts, deployment.shard_hosts[shard]));
}

}  // namespace

void ThreadTimer::record_progress(TimePoint time, Duration socket_duration) {
  const std::span<harness::RealTimes> seconds = host_.get_thread_times(shard_);
  while (next_second_ <= seconds.size() &&
         time >= std::min(host_.plan.to_harness_time(std::chrono::seconds{next_second_}),
                          host_.plan.get_end_time())) {
    const harness::RealTimes totals = read_totals(socket_duration);
    if (next_second_ > 0) {
      harness::RealTimes& times = seconds[next_second_ - 1];
      times.real_s = totals.real_s - previous_totals_.real_s;
      times.computing_s = totals.computing_s - previous_totals_.computing_s;
      times.socket_s = totals.socket_s - previous_totals_.socket_s;
      times.waiting_s = std::max(0.0, times.real_s - times.computing_s - times.socket_s);
      times.cpu_s = totals.cpu_s - previous_totals_.cpu_s;
    }
    previous_totals_ = totals;
    ++next_second_;
  }
}

harness::RealTimes ThreadTimer::read_totals(Duration socket_duration) const {
  const bool is_server = host_.deployment.is_server_shard(shard_);
  rusage usage{};
  getrusage(is_server ? RUSAGE_SELF : RUSAGE_THREAD, &usage);
  const double user_s = convert_to_seconds(usage.ru_utime);
  const double system_s = convert_to_seconds(usage.ru_stime);
  const Duration real_duration = posix::get_monotonic_time().time_since_epoch();
  // A server's system calls are inside the production event loop.
  return {.real_s = to_seconds(real_duration),
          .computing_s =
              is_server ? user_s : to_seconds(real_duration - waiting_duration_ - socket_duration),
          .socket_s = is_server ? system_s : to_seconds(socket_duration),
          .cpu_s = user_s + system_s};
}

std::vector<harness::ThreadTimes> collect_thread_times(const HostState& host) {
  const Deployment& deployment = host.deployment;
  std::vector<harness::ThreadTimes> threads;
  for (const harness::ShardIndex shard : host.list_threads()) {
    const std::span<const harness::RealTimes> seconds = host.get_thread_times(shard);
    const bool is_gateway = shard == deployment.get_shard_count();
    threads.push_back(
        {.host_index = deployment.options.host_index,
         .core_count = harness::get_core_count(),
         .name = format_thread_name(host, shard),
         .node_count = is_gateway ? 0 : deployment.placement.shard_nodes[shard].size(),
         .seconds = {seconds.begin(), seconds.end()}});
  }
  return threads;
}

}  // namespace fogrelay::swarm
