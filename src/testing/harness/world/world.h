// The population of a scenario: every node's role, location, link parameters and address.
// It depends on the scenario alone, so every process and host of a run computes the same one.
#pragma once

#include <array>
#include <optional>
#include <ranges>
#include <vector>

#include "base/units.h"
#include "testing/harness/world/address_plan.h"
#include "testing/scenario/scenario.h"

namespace fogrelay::harness {

// The port of every server and fog node. A player has a new port in each session.
inline constexpr std::uint16_t service_port = 9000;
inline constexpr std::uint16_t alternate_port = 9001;

class World {
 public:
  // `scenario` is already scaled. Throws std::invalid_argument if it has too many nodes.
  World(scenario::Scenario scenario, double bitrate_scale);

  [[nodiscard]] const scenario::Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] double get_bitrate_scale() const { return bitrate_scale_; }
  [[nodiscard]] NodeIndex get_node_count() const { return first_nodes_.back(); }
  [[nodiscard]] const NodeSpec& get_node(NodeIndex node) const { return nodes_[node]; }
  [[nodiscard]] NodeIndex get_first_node(Role role) const {
    return first_nodes_[static_cast<std::size_t>(role)];
  }
  [[nodiscard]] std::ranges::iota_view<NodeIndex, NodeIndex> get_nodes(Role role) const {
    return {get_first_node(role), first_nodes_[static_cast<std::size_t>(role) + 1]};
  }
  // The index of `node` among the nodes of its role; for an edge or scheduler, the id of its entry
  // in the site list. The entries from site_count on are the further ones of large sites.
  [[nodiscard]] std::uint32_t get_role_index(NodeIndex node) const {
    return node - get_first_node(nodes_[node].role);
  }
  [[nodiscard]] bool is_server(NodeIndex node) const { return node < get_first_node(Role::fog); }
  // Servers have a lossless access link without NAT or jitter.
  [[nodiscard]] const scenario::AccessSpec& get_access(NodeIndex node) const;
  // The upload limit that the operator or the owner configured. Zero for other roles.
  [[nodiscard]] Bitrate get_declared_rate(NodeIndex node) const;
  // The CPU time of an edge or a scheduler. Zero means unlimited, as for every other role.
  [[nodiscard]] double get_core_count(NodeIndex node) const {
    return is_server(node) ? core_counts_[node] : 0;
  }

  // One-way propagation delay, without jitter and queues.
  [[nodiscard]] Duration get_path_delay(NodeIndex source, NodeIndex destination) const;
  // No path has a shorter delay.
  [[nodiscard]] Duration get_min_path_delay() const { return min_path_delay_; }

  [[nodiscard]] Address get_address(NodeIndex node, std::uint16_t port = service_port) const {
    return addresses_.get_address(node, port);
  }
  [[nodiscard]] std::optional<NodeIndex> find_node(const Address& address) const {
    return addresses_.find_node(address);
  }
  [[nodiscard]] PrefixTable create_prefix_table() const {
    return addresses_.create_prefix_table(nodes_);
  }

 private:
  void add_servers(const std::vector<std::uint16_t>& entry_sites);
  void add_homes();
  void colocate_viewers();
  void divide_cores();

  scenario::Scenario scenario_;
  double bitrate_scale_;
  std::vector<NodeSpec> nodes_;
  std::vector<double> core_counts_;  // Of the servers.
  AddressPlan addresses_;
  std::array<NodeIndex, role_count + 1> first_nodes_{};
  std::uint64_t site_pair_seed_;
  Duration min_path_delay_;
};

}  // namespace fogrelay::harness
