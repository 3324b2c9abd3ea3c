#include "apps/cli/scenario_supply.h"

#include <cmath>
#include <map>
#include <numeric>

#include "testing/harness/run/run_plan.h"

namespace fogrelay::cli {
namespace {

constexpr double uplink_resolution = 0.002;  // Nodes whose uplinks differ by less share a class.
constexpr double pool_resolution = 0.05;     // The same for the uploads of their pools.
constexpr double min_join_duration_s = 0.001;

Reachability to_reachability(scenario::NatKind nat) {
  constexpr std::array nat_types{NatType::open, NatType::cone, NatType::port_restricted,
                                 NatType::symmetric};
  return get_reachability(nat_types.at(static_cast<std::size_t>(nat)));
}

// The FogClass::pool_ratio of each site.
std::vector<double> get_pool_ratios(const harness::World& world) {
  std::vector<double> ratios(world.get_scenario().edges.site_count);
  for (const harness::NodeIndex node : world.get_nodes(Role::fog)) {
    ratios[world.get_node(node).site] += world.get_node(node).rate_mbps;
  }
  const double mean =
      std::reduce(ratios.begin(), ratios.end()) / static_cast<double>(ratios.size());
  for (double& ratio : ratios) ratio = mean > 0 ? ratio / mean : 1;
  return ratios;
}

void add_fog_nodes(const harness::World& world, Supply& supply) {
  struct Total {
    double node_count = 0;
    double uplink_mbps = 0;
    double pool_ratio = 0;
  };
  const std::vector<double> pool_ratios = get_pool_ratios(world);
  std::map<std::tuple<Reachability, std::int64_t, std::int64_t>, Total> classes;
  double total_mbps = 0;
  double lost_mbps = 0;
  for (const harness::NodeIndex node : world.get_nodes(Role::fog)) {
    const scenario::FogGroup& group = world.get_scenario().fog[world.get_node(node).group];
    const double uplink_mbps = world.get_node(node).rate_mbps * std::min(1.0, group.declared_ratio);
    const double availability =
        group.mean_uptime_s == 0
            ? 1
            : group.mean_uptime_s / (group.mean_uptime_s + to_seconds(harness::fog_downtime));
    const double pool_ratio = pool_ratios[world.get_node(node).site];
    Total& total = classes[{to_reachability(group.access.nat),
                            std::llround(std::log(uplink_mbps) / uplink_resolution),
                            std::llround(std::log(pool_ratio) / pool_resolution)}];
    total.pool_ratio += availability * pool_ratio;
    total.node_count += availability;
    total.uplink_mbps += availability * uplink_mbps;
    supply.fog_count += availability;
    total_mbps += availability * uplink_mbps;
    lost_mbps += availability * uplink_mbps * group.access.loss;
  }
  if (classes.empty()) return;
  supply.fog_uplink_mbps = total_mbps / supply.fog_count;
  supply.fog_link_loss = lost_mbps / total_mbps;
  supply.fog_classes.clear();
  for (const auto& [key, total] : classes) {
    supply.fog_classes.push_back({total.node_count / supply.fog_count,
                                  total.uplink_mbps / total.node_count / supply.fog_uplink_mbps,
                                  std::get<Reachability>(key),
                                  total.pool_ratio / total.node_count});
  }
}

ViewerPath get_viewer_path(const scenario::PlayerGroup& group) {
  if (group.edge_only) return ViewerPath::edge_only;
  if (group.udp_blocked) return ViewerPath::tcp;
  if (group.client == scenario::ClientKind::data_channel) return ViewerPath::data_channel;
  return group.client == scenario::ClientKind::browser ? ViewerPath::browser : ViewerPath::native;
}

void add_viewers(const scenario::Scenario& scenario, Supply& supply) {
  double end_s = 0;
  for (const scenario::PlayerGroup& group : scenario.players) {
    end_s = std::max(end_s, group.join_start_s + group.join_duration_s + min_join_duration_s);
  }
  supply.join_duration = from_seconds(end_s);
  supply.viewer_classes.clear();
  for (const scenario::PlayerGroup& group : scenario.players) {
    const double start = group.join_start_s / end_s;
    const double end = (group.join_start_s + group.join_duration_s + min_join_duration_s) / end_s;
    // Each half of a group joins at a constant rate.
    const double median = std::lerp(start, end, harness::get_join_position(group.join_shape, 0.5));
    for (const auto& [join_start, join_end] : {std::pair{start, median}, {median, end}}) {
      supply.viewer_classes.push_back(
          {.share = group.count / 2.0 / supply.viewer_count,
           .path = get_viewer_path(group),
           .reachability = to_reachability(group.access.nat),
           .loss = group.access.loss,
           .silent_leave_rate =
               group.mean_session_s == 0 ? 0 : group.silent_leave_fraction / group.mean_session_s,
           .join_start = join_start,
           .join_end = join_end});
    }
  }
}

}  // namespace

Supply describe_supply(const scenario::Scenario& scenario) {
  const harness::World world(scenario, 1);
  const auto viewer_count = static_cast<double>(world.get_nodes(Role::player).size());
  if (viewer_count == 0) throw std::invalid_argument("the scenario has no players");
  Supply supply{.bitrate_kbps = scenario.stream.bitrate_kbps,
                .edge_gbps = scenario.edges.total_mbps / 1000,
                .peak_ratio = scenario.stream.peak_ratio,
                .buffer = harness::compute_stream_buffer(scenario, harness::RunOptions{}.warm_up),
                .viewer_count = viewer_count,
                .site_count = static_cast<std::uint32_t>(world.get_nodes(Role::edge).size()),
                .lower_rates_kbps = scenario.stream.lower_renditions_kbps};
  supply.settings.expected_viewers =
      std::min<std::uint64_t>(scenario.stream.expected_viewers, UINT32_MAX);
  add_fog_nodes(world, supply);
  add_viewers(scenario, supply);
  for (const scenario::Event& event : scenario.events) {
    if (event.kind != scenario::EventKind::fog_drop || event.duration_s > 0) continue;
    supply.drop_rate +=
        (1 - supply.drop_rate) * scenario::get_target_share(scenario, event) * event.drop;
  }
  return supply;
}

}  // namespace fogrelay::cli
