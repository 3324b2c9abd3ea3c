#include "testing/swarm/gateway.h"

#include <cmath>

#include "testing/swarm/bundle_socket.h"
#include "testing/swarm/gateway_links.h"
#include "testing/swarm/thread_timer.h"
#include "testing/swarm/tunnel_format.h"

namespace fogrelay::swarm {
namespace {

// Three gateways may each hold a packet for one step, which counts as lateness.
constexpr Duration full_rate_step = 1ms;
constexpr Duration max_step = 5ms;

}  // namespace

HostIndex get_next_hop(HostIndex host, HostIndex destination, HostIndex host_count) {
  const auto width = static_cast<HostIndex>(std::ceil(std::sqrt(host_count)));
  const HostIndex corner = host / width * width + destination % width;
  if (corner == host) return destination;
  // The last row may be incomplete; its hosts then go along their column first.
  return corner < host_count ? corner : destination / width * width + host % width;
}

void run_gateway(const HostState& host) {
  const Deployment& deployment = host.deployment;
  const HostIndex own_index = deployment.options.host_index;
  const auto host_count = static_cast<HostIndex>(deployment.options.hosts.size());
  BundleSocket socket(deployment.get_gateway_address(own_index));
  for (harness::ShardIndex shard = 0; shard < deployment.get_shard_count(); ++shard) {
    socket.add_destination(deployment.shard_addresses[shard],
                           deployment.get_max_bundle_size(shard));
  }
  for (HostIndex index = 0; index < host_count; ++index) {
    socket.add_destination(deployment.get_gateway_address(index),
                           deployment.options.max_bundle_size);
  }
  std::vector<std::size_t> routes;  // The socket's destination for each shard.
  for (const HostIndex target : deployment.shard_hosts) {
    routes.push_back(target == own_index ? routes.size()
                                         : deployment.get_shard_count() +
                                               get_next_hop(own_index, target, host_count));
  }
  std::optional<GatewayLinks> links;
  if (host.plan.options.time_dilation > 1) links.emplace(host);

  const RunClock clock = host.wait_for_launch();
  if (links) links->connect_hosts();
  const std::vector<harness::ShardIndex>& shard_indices = deployment.placement.shard_indices;
  const auto forward_bundle = [&](ByteView bundle) {
    while (const std::optional<harness::Packet> packet = take_tunnel_record(bundle, {})) {
      if (packet->envelope.destination >= shard_indices.size()) break;
      const harness::ShardIndex shard = shard_indices[packet->envelope.destination];
      const ByteView record{packet->body - tunnel_header_size,
                            tunnel_header_size + packet->body_size};
      if (links && deployment.shard_hosts[shard] != own_index) {
        links->add_record(deployment.shard_hosts[shard], record);
      } else {
        socket.add_record(routes[shard], record, {});
      }
    }
  };
  const auto get_call_duration = [&] {
    return socket.get_call_duration() + (links ? links->get_call_duration() : 0us);
  };
  const Duration gateway_step =
      std::min(max_step, scale_duration(full_rate_step, 1 / host.plan.options.bitrate_scale));
  Bytes buffer(max_udp_payload_size);
  TimePoint drained_time;
  ThreadTimer timer(host, deployment.get_shard_count());
  while (clock.get_time() < host.plan.get_end_time()) {
    const TimePoint step_end_time =
        posix::get_monotonic_time() + clock.estimate_real_duration(gateway_step);
    const TimePoint step_time = clock.get_time();
    std::size_t size = 0;
    while ((size = socket.receive_bundle(buffer)) > 0) {
      forward_bundle({buffer.data(), size});
      if (posix::get_monotonic_time() > step_end_time) break;
    }
    if (size == 0) drained_time = step_time;  // Otherwise it has a backlog.
    const TimePoint sent_time = links ? links->flush_records(drained_time) : drained_time;
    if (links) links->receive_records(forward_bundle);
    socket.flush_bundles();
    host.shard_times.back() = sent_time;
    timer.record_progress(step_time, get_call_duration());
    timer.measure_wait(
        [&] { std::this_thread::sleep_for(step_end_time - posix::get_monotonic_time()); });
  }
  timer.record_progress(host.plan.get_end_time(), get_call_duration());
}

}  // namespace fogrelay::swarm
