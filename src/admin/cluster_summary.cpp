#include "admin/cluster_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace fogrelay {
namespace {

std::vector<std::string> describe_controls(const ServerStatus& status) {
  const Controls& controls = status.controls;
  std::vector<std::string> notes;
  if (controls.are_joins_frozen) notes.emplace_back("joins frozen");
  if (controls.fog_loss_reserve) {
    notes.push_back(fmt::format("fog loss reserve {:g}%", *controls.fog_loss_reserve * 100));
  }
  if (const auto& rates = controls.declared_rates) {
    notes.push_back(fmt::format("declared rate {} kbps mean, {} kbps peak",
                                rates->mean_rate.bits_per_second / 1000,
                                rates->peak_rate.bits_per_second / 1000));
  }
  if (!controls.excluded_site_ids.empty()) {
    notes.push_back(
        fmt::format("fog nodes excluded at sites {}", fmt::join(controls.excluded_site_ids, ", ")));
  }
  if (!controls.revoked_node_ids.empty()) {
    notes.push_back(fmt::format("revoked fog nodes: {}", controls.revoked_node_ids.size()));
  }
  if (const double version = status.get_metric("edge_site_list_version"); version > 0) {
    notes.push_back(fmt::format("site list version {:.0f}", version));
  }
  return notes;
}

std::vector<std::string> collect_control_notes(const std::vector<ServerReply>& replies) {
  std::map<Role, std::size_t> server_counts;
  std::map<std::pair<Role, std::string>, std::size_t> note_counts;
  for (const ServerReply& reply : replies) {
    if (!reply.status) continue;
    const Role role = reply.status->name.role;
    ++server_counts[role];
    for (const std::string& note : describe_controls(*reply.status)) {
      ++note_counts[{role, note}];
    }
  }
  std::vector<std::string> notes;
  for (const auto& [key, count] : note_counts) {
    const auto& [role, note] = key;
    notes.push_back(count == server_counts[role]
                        ? note
                        : fmt::format("{} (only on {} of {} {}s)", note, count, server_counts[role],
                                      get_role_name(role)));
  }
  return notes;
}

}  // namespace

Health get_health(const ServerReply& reply) {
  if (!reply.status) return Health::unreachable;
  if (reply.status->controls.is_draining) {
    return reply.status->is_drained ? Health::drained : Health::draining;
  }
  return reply.status->is_ready ? Health::ready : Health::not_ready;
}

std::string_view get_health_name(Health health) {
  constexpr std::array<std::string_view, 5> names{"ready", "not ready", "draining", "drained",
                                                  "unreachable"};
  return names.at(static_cast<std::size_t>(health));
}

double get_input_rate(const ServerStatus& origin_status) {
  return 8 * origin_status.get_metric("origin_input_bytes_per_second");
}

ClusterSummary summarize_cluster(const std::vector<ServerReply>& replies) {
  const auto sum_metric = [&](std::string_view name) {
    double sum = 0;
    for (const ServerReply& reply : replies) {
      if (reply.status) sum += reply.status->get_metric(name);
    }
    return sum;
  };
  double delay_p99_seconds = 0;
  double spare_rate = 0;
  double input_rate = 0;
  bool is_above_declared_rate = false;
  for (const ServerReply& reply : replies) {
    if (!reply.status) continue;
    delay_p99_seconds =
        std::max(delay_p99_seconds, reply.status->get_metric("edge_player_delay_p99_seconds"));
    if (reply.status->is_active) {
      input_rate = std::max(input_rate, get_input_rate(*reply.status));
      is_above_declared_rate |= reply.status->get_metric("origin_input_rate_alarm") > 0;
    }
    if (!reply.status->controls.is_draining) {
      spare_rate += reply.status->get_metric("edge_spare_bytes_per_second");
    }
  }
  const double fog_stripe_count = sum_metric("edge_player_fog_stripes");
  const double stripe_count = fog_stripe_count + sum_metric("edge_direct_stripes");
  const double starved_count = sum_metric("edge_players_starved");
  return {.input_rate = input_rate,
          .is_above_declared_rate = is_above_declared_rate,
          .playing_count = std::max(0.0, sum_metric("edge_players_admitted") - starved_count),
          .waiting_count = sum_metric("edge_players_waiting"),
          .starved_count = starved_count,
          .played_chunk_count = sum_metric("edge_player_played_chunks_total"),
          .skipped_chunk_count = sum_metric("edge_player_skipped_chunks_total"),
          .delay_p99_seconds = delay_p99_seconds,
          .fog_share = stripe_count > 0 ? fog_stripe_count / stripe_count : 0,
          .egress_cap = 8 * sum_metric("edge_egress_cap_bytes_per_second"),
          .reserve_needed = 8 * sum_metric("edge_reserve_bytes_per_second"),
          .spare_egress = 8 * spare_rate,
          .fog_node_count = sum_metric("scheduler_fog_nodes"),
          .slot_count = sum_metric("scheduler_slots"),
          .needed_slot_count = sum_metric("scheduler_slots_needed"),
          .demoted_node_count = sum_metric("scheduler_demoted_nodes"),
          .banned_node_count = sum_metric("scheduler_banned_nodes"),
          .control_notes = collect_control_notes(replies)};
}

nlohmann::json describe_cluster(const std::vector<ServerReply>& replies) {
  nlohmann::json servers = nlohmann::json::array();
  for (const ServerReply& reply : replies) {
    nlohmann::json server =
        reply.status ? nlohmann::json(*reply.status) : nlohmann::json{{"error", reply.error}};
    server["role"] = get_role_name(reply.endpoint.name.role);
    server["id"] = reply.endpoint.name.id;
    server["address"] = format_address(reply.endpoint.address);
    server["health"] = get_health_name(get_health(reply));
    servers.push_back(std::move(server));
  }
  return {{"summary", summarize_cluster(replies)}, {"servers", std::move(servers)}};
}

void to_json(nlohmann::json& json, const ClusterSummary& summary) {
  const auto to_integer = [](double value) { return std::llround(value); };
  json = {{"input_mbps", summary.input_rate / 1e6},
          {"above_declared_rate", summary.is_above_declared_rate},
          {"playing", to_integer(summary.playing_count)},
          {"waiting", to_integer(summary.waiting_count)},
          {"starved", to_integer(summary.starved_count)},
          {"played_chunks", to_integer(summary.played_chunk_count)},
          {"skipped_chunks", to_integer(summary.skipped_chunk_count)},
          {"delay_p99_ms", summary.delay_p99_seconds * 1000},
          {"fog_share", summary.fog_share},
          {"egress_cap_mbps", summary.egress_cap / 1e6},
          {"reserve_needed_mbps", summary.reserve_needed / 1e6},
          {"spare_egress_mbps", summary.spare_egress / 1e6},
          {"fog_nodes", to_integer(summary.fog_node_count)},
          {"slots", to_integer(summary.slot_count)},
          {"needed_slots", to_integer(summary.needed_slot_count)},
          {"demoted_nodes", to_integer(summary.demoted_node_count)},
          {"banned_nodes", to_integer(summary.banned_node_count)},
          {"controls", summary.control_notes}};
}

}  // namespace fogrelay
