#include "testing/harness/world/world.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "testing/harness/world/fast_random.h"
#include "testing/scenario/scenario_reader.h"

namespace fogrelay::harness {
namespace {

// The bounds of the simulator's lookahead. The lower one also applies to a path whose RTT is 0.
constexpr Duration shortest_path_delay = 500us;
constexpr Duration longest_lookahead = 2500us;

class ZipfDistribution {
 public:
  ZipfDistribution(std::uint32_t rank_count, double exponent) {
    double total_weight = 0;
    for (std::uint32_t rank = 1; rank <= rank_count; ++rank) {
      total_weight += std::pow(rank, -exponent);
      cumulative_weights_.push_back(total_weight);
    }
  }

  // The most frequent rank is 0.
  [[nodiscard]] std::uint32_t draw_rank(FastRandom& random) const {
    const double weight = random.generate_fraction() * cumulative_weights_.back();
    return static_cast<std::uint32_t>(std::ranges::lower_bound(cumulative_weights_, weight) -
                                      cumulative_weights_.begin());
  }

  [[nodiscard]] double get_probability(std::uint32_t rank) const {
    return (cumulative_weights_[rank] - (rank > 0 ? cumulative_weights_[rank - 1] : 0)) /
           cumulative_weights_.back();
  }

 private:
  std::vector<double> cumulative_weights_;
};

// Returns the site of each entry of the site list.
std::vector<std::uint16_t> list_entry_sites(const scenario::EdgeSpec& edges) {
  std::vector<std::uint16_t> sites(edges.site_count);
  std::iota(sites.begin(), sites.end(), 0);
  if (edges.max_scheduler_core_count == 0) return sites;
  const ZipfDistribution audiences(edges.site_count, edges.site_skew);
  for (std::uint32_t site = 0; site < edges.site_count; ++site) {
    const double core_count = edges.scheduler_core_count * audiences.get_probability(site);
    // Without the tolerance, --scale could change the count by a rounding error.
    const auto further_count =
        static_cast<std::size_t>(core_count / edges.max_scheduler_core_count - 1e-9);
    sites.insert(sites.end(), further_count, static_cast<std::uint16_t>(site));
  }
  return sites;
}

std::uint8_t draw_isp(const std::vector<double>& shares, FastRandom& random) {
  double position = random.generate_fraction();
  std::uint8_t isp = 0;
  for (; isp + 1U < shares.size() && position >= shares[isp]; ++isp) position -= shares[isp];
  return isp;
}

template <typename Group>
std::uint64_t count_members(const std::vector<Group>& groups) {
  std::uint64_t member_count = 0;
  for (const Group& group : groups) member_count += group.count;
  return member_count;
}

Duration compute_min_path_delay(const scenario::Scenario& scenario) {
  double min_rtt_ms = scenario.edges.inter_site_rtt_ms.low;
  for (const scenario::FogGroup& group : scenario.fog) {
    min_rtt_ms = std::min(min_rtt_ms, group.access.access_rtt_ms.low);
  }
  for (const scenario::PlayerGroup& group : scenario.players) {
    min_rtt_ms = std::min(min_rtt_ms, group.access.access_rtt_ms.low);
  }
  return std::clamp(from_seconds(min_rtt_ms / 2000), shortest_path_delay, longest_lookahead);
}

}  // namespace

World::World(scenario::Scenario scenario, double bitrate_scale)
    : scenario_(std::move(scenario)),
      bitrate_scale_(bitrate_scale),
      site_pair_seed_(derive_seed(scenario_.seed, RandomPurpose::site_pair, 0)),
      min_path_delay_(compute_min_path_delay(scenario_)) {
  const std::vector<std::uint16_t> entry_sites = list_entry_sites(scenario_.edges);
  const std::array<std::uint64_t, role_count> counts{
      scenario_.origin_count, entry_sites.size(), entry_sites.size(), count_members(scenario_.fog),
      count_members(scenario_.players)};
  if (counts[3] + counts[4] > scenario::max_home_count) {
    throw std::invalid_argument(fmt::format("{} fog nodes and {} players exceed the limit of {}",
                                            counts[3], counts[4], scenario::max_home_count));
  }
  for (std::size_t role = 0; role < role_count; ++role) {
    first_nodes_[role + 1] = first_nodes_[role] + static_cast<NodeIndex>(counts[role]);
  }
  nodes_.reserve(get_node_count());
  add_servers(entry_sites);
  add_homes();
  colocate_viewers();
  divide_cores();
  addresses_ = AddressPlan{nodes_};
}

void World::add_servers(const std::vector<std::uint16_t>& entry_sites) {
  const std::uint32_t site_count = scenario_.edges.site_count;
  for (std::uint32_t index = 0; index < scenario_.origin_count; ++index) {
    nodes_.push_back(
        {.role = Role::origin, .site = static_cast<std::uint16_t>(site_count + index)});
  }
  const auto edge_mbps =
      static_cast<float>(scenario_.edges.total_mbps / static_cast<double>(entry_sites.size()));
  for (const Role role : {Role::edge, Role::scheduler}) {
    for (const std::uint16_t site : entry_sites) {
      nodes_.push_back(
          {.role = role, .site = site, .rate_mbps = role == Role::edge ? edge_mbps : 0});
    }
  }
}

// A site without a player counts as one with a single player, because zero means unlimited.
void World::divide_cores() {
  const scenario::EdgeSpec& edges = scenario_.edges;
  std::vector<double> audiences(edges.site_count);
  for (const NodeIndex node : get_nodes(Role::player)) ++audiences[nodes_[node].site];
  for (double& audience : audiences) audience = std::max(audience, 1.0);
  const double total_audience = std::reduce(audiences.begin(), audiences.end());
  core_counts_.assign(scenario_.origin_count, 0);
  const std::size_t edge_count = get_nodes(Role::edge).size();
  core_counts_.insert(core_counts_.end(), edge_count,
                      edges.edge_core_count / static_cast<double>(edge_count));
  std::vector<double> scheduler_counts(edges.site_count);
  for (const NodeIndex node : get_nodes(Role::scheduler)) ++scheduler_counts[nodes_[node].site];
  for (const NodeIndex node : get_nodes(Role::scheduler)) {
    const std::uint16_t site = nodes_[node].site;
    core_counts_.push_back(edges.scheduler_core_count * audiences[site] / total_audience /
                           scheduler_counts[site]);
  }
}

void World::add_homes() {
  const scenario::EdgeSpec& edges = scenario_.edges;
  const auto add_group = [&](Role role, std::size_t group_index, std::uint32_t count,
                             const scenario::AccessSpec& access, scenario::UniformRange rate_mbps) {
    const bool is_fog = role == Role::fog;
    const ZipfDistribution sites(edges.site_count,
                                 is_fog ? std::abs(edges.fog_site_skew) : edges.site_skew);
    const bool is_reversed = is_fog && edges.fog_site_skew >= 0;
    for (std::uint32_t member = 0; member < count; ++member) {
      FastRandom random(scenario_.seed, RandomPurpose::placement, nodes_.size());
      const std::uint32_t rank = sites.draw_rank(random);
      nodes_.push_back({
          .role = role,
          .group = static_cast<std::uint16_t>(group_index),
          .site = static_cast<std::uint16_t>(is_reversed ? edges.site_count - 1 - rank : rank),
          .domain =
              static_cast<std::uint16_t>(random.generate_index(edges.failure_domains_per_site)),
          .access_delay_us =
              static_cast<std::uint32_t>(random.generate_uniform(access.access_rtt_ms) * 500),
          .rate_mbps = static_cast<float>(random.generate_uniform(rate_mbps)),
      });
      nodes_.back().isp = draw_isp(edges.isp_shares, random);
      nodes_.back().is_in_prefix_table = !random.generate_boolean(edges.unknown_location_fraction);
    }
  };
  for (std::size_t index = 0; index < scenario_.fog.size(); ++index) {
    const scenario::FogGroup& group = scenario_.fog[index];
    add_group(Role::fog, index, group.count, group.access, group.uplink_mbps);
  }
  for (std::size_t index = 0; index < scenario_.players.size(); ++index) {
    const scenario::PlayerGroup& group = scenario_.players[index];
    add_group(Role::player, index, group.count, group.access, group.downlink_mbps);
  }
}

// A player in a fog node's home shares its site, its ISP, its failure domain and its access delay.
void World::colocate_viewers() {
  FastRandom random(scenario_.seed, RandomPurpose::placement, get_node_count());
  std::vector<NodeIndex> homes;
  for (const NodeIndex node : get_nodes(Role::fog)) {
    if (random.generate_boolean(scenario_.fog[nodes_[node].group].viewer_fraction)) {
      homes.push_back(node);
    }
  }
  if (homes.empty()) return;
  const auto player_range = get_nodes(Role::player);
  std::vector<NodeIndex> players(player_range.begin(), player_range.end());
  random.shuffle_elements(players);
  for (std::size_t index = 0; index < std::min(homes.size(), players.size()); ++index) {
    const NodeSpec& home = nodes_[homes[index]];
    NodeSpec& player = nodes_[players[index]];
    player.site = home.site;
    player.isp = home.isp;
    player.is_in_prefix_table = home.is_in_prefix_table;
    player.domain = home.domain;
    player.access_delay_us = home.access_delay_us;
  }
}

const scenario::AccessSpec& World::get_access(NodeIndex node) const {
  static constexpr scenario::AccessSpec server_access;
  const NodeSpec& spec = nodes_[node];
  if (spec.role == Role::fog) return scenario_.fog[spec.group].access;
  return spec.role == Role::player ? scenario_.players[spec.group].access : server_access;
}

Bitrate World::get_declared_rate(NodeIndex node) const {
  const NodeSpec& spec = nodes_[node];
  if (spec.role == Role::edge) return Bitrate::from_mbps(spec.rate_mbps);
  if (spec.role != Role::fog) return {};
  return Bitrate::from_mbps(spec.rate_mbps * scenario_.fog[spec.group].declared_ratio);
}

Duration World::get_path_delay(NodeIndex source, NodeIndex destination) const {
  const NodeSpec& first = nodes_[source];
  const NodeSpec& second = nodes_[destination];
  std::int64_t delay_us = first.access_delay_us + second.access_delay_us;
  if (first.site != second.site) {
    const std::uint64_t pair = (std::uint64_t{std::min(first.site, second.site)} << 16) |
                               std::max(first.site, second.site);
    const scenario::UniformRange rtt_ms = scenario_.edges.inter_site_rtt_ms;
    const double fraction = to_fraction(mix_bits(site_pair_seed_ + pair));
    delay_us +=
        static_cast<std::int64_t>((rtt_ms.low + (rtt_ms.high - rtt_ms.low) * fraction) * 500);
  }
  return std::max(Duration{delay_us}, min_path_delay_);
}

}  // namespace fogrelay::harness
