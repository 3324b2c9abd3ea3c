#include "testing/swarm/deployment.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "testing/harness/run/core_count.h"

namespace fogrelay::swarm {
namespace {

// A thread of players is then at most 60% busy, so that it absorbs a bitrate peak or a stall.
constexpr double stream_mbps_per_thread = 330;
// For a thread of players in real time. The default thread count stays below it if cores suffice.
constexpr double max_unshared_stream_mbps = 500;
constexpr double max_host_share = 1.2;  // Of the mean number of homes per host.
constexpr double fog_thread_share = 0.22;
constexpr double scaled_fog_thread_share = 0.34;  // Renewals do not slow down with the bitrate.

double get_stream_mbps(const harness::RunPlan& plan) {
  if (!plan.options.has_payloads) return 0;
  return static_cast<double>(plan.world.get_nodes(Role::player).size()) *
         plan.get_scenario().stream.bitrate_kbps / 1000;
}

std::uint32_t choose_thread_count(const harness::RunPlan& plan, HostIndex host_count) {
  if (plan.options.thread_count != 0) return plan.options.thread_count;
  if (host_count > 1) {
    throw std::invalid_argument("--hosts needs --threads, with the same value on every host");
  }
  const double load = std::max(get_stream_mbps(plan) / stream_mbps_per_thread,
                               plan.world.get_node_count() / 2500.0) /
                      plan.options.time_dilation;
  return static_cast<std::uint32_t>(std::clamp(
      std::ceil(load), 1.0, std::ceil(0.9 * static_cast<double>(harness::get_core_count()))));
}

// `site` is an entry of the site list. A large site has several, whose edges would overload the
// gateway of a single host.
HostIndex get_site_host(const harness::World& world, std::uint64_t site, HostIndex host_count) {
  return static_cast<HostIndex>(site * host_count / world.get_nodes(Role::edge).size());
}

// Returns the host of each home, by node: that of its site, unless that would overload a host. It
// then keeps only the homes of one site and ISP together, up to one host's share.
std::vector<HostIndex> balance_homes(const harness::World& world, HostIndex host_count) {
  using Homes = std::vector<harness::NodeIndex>;
  const harness::NodeIndex first_home = world.get_first_node(Role::fog);
  std::vector<std::size_t> home_counts(host_count);
  std::vector<HostIndex> hosts(world.get_node_count());
  std::map<std::pair<std::uint16_t, std::uint8_t>, Homes> groups;
  for (harness::NodeIndex node = first_home; node < world.get_node_count(); ++node) {
    groups[{world.get_node(node).site, world.get_node(node).isp}].push_back(node);
    hosts[node] = get_site_host(world, world.get_node(node).site, host_count);
    ++home_counts[hosts[node]];
  }
  const double max_part_size = max_host_share * (world.get_node_count() - first_home) / host_count;
  if (static_cast<double>(std::ranges::max(home_counts)) <= max_part_size) return hosts;
  std::vector<Homes> parts;
  for (const auto& [key, homes] : groups) {
    const std::size_t first_part = parts.size();
    const auto part_count =
        static_cast<std::size_t>(std::ceil(static_cast<double>(homes.size()) / max_part_size));
    parts.resize(first_part + part_count);
    for (std::size_t index = 0; index < homes.size(); ++index) {
      parts[first_part + index % part_count].push_back(homes[index]);
    }
  }
  std::ranges::stable_sort(parts, std::greater{}, [](const Homes& homes) { return homes.size(); });
  std::ranges::fill(home_counts, 0);
  for (const Homes& homes : parts) {
    const auto least = std::ranges::min_element(home_counts);
    *least += homes.size();
    for (const harness::NodeIndex node : homes)
      hosts[node] = static_cast<HostIndex>(least - home_counts.begin());
  }
  return hosts;
}

}  // namespace

Deployment::Deployment(const harness::RunPlan& plan, SocketsOptions sockets_options)
    : options(std::move(sockets_options)), server_count(plan.world.get_first_node(Role::fog)) {
  const harness::World& world = plan.world;
  const auto host_count = static_cast<HostIndex>(std::max<std::size_t>(1, options.hosts.size()));
  if (options.host_index >= host_count) {
    throw std::invalid_argument(fmt::format("--host-index {} is not below the host count, {}",
                                            options.host_index, host_count));
  }
  const std::uint32_t thread_count = choose_thread_count(plan, host_count);

  for (harness::NodeIndex node = 0; node < server_count; ++node) {
    placement.place_node(node, node);
    const HostIndex host = get_site_host(world, world.get_role_index(node), host_count);
    shard_hosts.push_back(world.get_node(node).role == Role::origin
                              ? 0
                              : (host + options.server_host_offset) % host_count);
  }
  for (HostIndex host = 0; host < host_count; ++host) {
    shard_hosts.insert(shard_hosts.end(), thread_count, host);
  }
  placement.shard_nodes.resize(get_shard_count());

  // A pool's homes share a host, because nearly all bytes flow within a pool. Without payloads,
  // most packets go to and from edges.
  const SiteService busiest_service =
      plan.options.has_payloads ? SiteService::scheduler : SiteService::edge;
  const bool has_pool_per_host = host_count <= plan.get_scenario().edges.site_count;
  // Fog nodes have threads of their own. Their pacing then never waits for the bursts in which
  // players verify a chunk, and fewer pairs of threads exchange larger bundles.
  const double fog_share =
      plan.options.bitrate_scale < 1 ? scaled_fog_thread_share : fog_thread_share;
  const auto fog_thread_count =
      static_cast<std::uint32_t>(world.get_nodes(Role::fog).empty() || thread_count == 2
                                     ? 0
                                     : std::lround(thread_count * fog_share));
  shares_signature_checks = !options.has_own_signature_checks && plan.options.time_dilation == 1 &&
                            get_stream_mbps(plan) > max_unshared_stream_mbps * host_count *
                                                        (thread_count - fog_thread_count);
  const bool has_local_traffic =
      plan.options.has_payloads && plan.cluster->settings.pool_policy == PoolPolicy::local;
  const std::vector<HostIndex> balanced_hosts =
      has_local_traffic ? balance_homes(world, host_count) : std::vector<HostIndex>{};
  std::vector<std::uint32_t> home_counts(host_count);
  for (harness::NodeIndex node = server_count; node < world.get_node_count(); ++node) {
    const HostIndex host =
        has_local_traffic ? balanced_hosts[node]
        : host_count > 1 && has_pool_per_host
            ? get_site_host(world, harness::predict_first_site(plan, node, busiest_service),
                            host_count)
            : node % host_count;
    const std::uint32_t rank = home_counts[host]++;
    const std::uint32_t thread = world.get_node(node).role == Role::fog && fog_thread_count > 0
                                     ? rank % fog_thread_count
                                     : fog_thread_count + rank % (thread_count - fog_thread_count);
    placement.place_node(node, server_count + host * thread_count + thread);
  }

  // A host's first port answers clock requests, the second is its gateway's, and its shards follow.
  std::vector<Address> next_addresses;
  for (HostIndex host = 0; host < options.hosts.size(); ++host)
    next_addresses.push_back(get_gateway_address(host));
  for (const HostIndex host : shard_hosts) {
    if (!is_distributed()) {
      shard_addresses.push_back(Address::from_ipv4(0x7f000001, 0));
      continue;
    }
    if (next_addresses[host].port == std::numeric_limits<std::uint16_t>::max()) {
      throw std::invalid_argument(
          fmt::format("--hosts: too few ports follow {}", format_address(options.hosts[host])));
    }
    ++next_addresses[host].port;
    shard_addresses.push_back(next_addresses[host]);
  }
}

Address Deployment::get_gateway_address(HostIndex host) const {
  Address address = options.hosts[host];
  ++address.port;
  return address;
}

std::vector<harness::ShardIndex> Deployment::get_host_shards(HostIndex host) const {
  std::vector<harness::ShardIndex> shards;
  for (harness::ShardIndex shard = 0; shard < get_shard_count(); ++shard) {
    if (shard_hosts[shard] == host) shards.push_back(shard);
  }
  return shards;
}

}  // namespace fogrelay::swarm
