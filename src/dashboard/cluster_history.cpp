#include "dashboard/cluster_history.h"

#include "admin/cluster_summary.h"

namespace fogrelay {

using nlohmann::json;

ClusterHistory::EdgeRates ClusterHistory::update_edge(TimePoint now, const ServerStatus& status) {
  const EdgeCounters current{now, status.uptime_seconds, status.get_metric("edge_sent_bytes_total"),
                             status.get_metric("edge_player_skipped_chunks_total")};
  const auto [entry, is_first] = edges_.try_emplace(status.name.id);
  EdgeCounters previous = std::exchange(entry->second, current);
  // An edge that was unreachable for a while may have restarted and passed its former uptime.
  const bool has_restarted = current.uptime_seconds < previous.uptime_seconds ||
                             current.sent_byte_count < previous.sent_byte_count ||
                             current.skipped_count < previous.skipped_count;
  if (has_restarted) previous = {.time = previous.time};
  skipped_count_ += current.skipped_count - previous.skipped_count;
  if (is_first) return {};
  const double seconds = to_seconds(now - previous.time);
  return {.sent_mbps = (current.sent_byte_count - previous.sent_byte_count) * 8e-6 / seconds,
          .skips_per_second = (current.skipped_count - previous.skipped_count) / seconds};
}

json ClusterHistory::add_replies(TimePoint now, const std::vector<ServerReply>& replies) {
  json origins = json::array();
  std::map<std::uint32_t, json> sites;
  EdgeRates total;
  for (const ServerReply& reply : replies) {
    const auto [role, id] = reply.endpoint.name;
    const ServerStatus status = reply.status.value_or(ServerStatus{});
    json server{{"id", id}, {"health", get_health_name(get_health(reply))}, {"error", reply.error}};
    if (role == Role::origin) {
      server["active"] = status.is_active;
      origins.push_back(std::move(server));
      continue;
    }
    if (role == Role::edge) {
      const EdgeRates rates = reply.status ? update_edge(now, status) : EdgeRates{};
      total.sent_mbps += rates.sent_mbps;
      total.skips_per_second += rates.skips_per_second;
      server["admitted"] = status.get_metric("edge_players_admitted");
      server["sent_mbps"] = rates.sent_mbps;
      server["cap_mbps"] = status.get_metric("edge_egress_cap_bytes_per_second") * 8e-6;
    } else {
      server["fog_nodes"] = status.get_metric("scheduler_fog_nodes");
      server["slots"] = status.get_metric("scheduler_slots");
      server["needed_slots"] = status.get_metric("scheduler_slots_needed");
    }
    sites[id][std::string{get_role_name(role)}] = std::move(server);
  }

  json sample = summarize_cluster(replies);
  json controls = sample["controls"];
  sample.erase("controls");
  sample["time_s"] = to_seconds(now.time_since_epoch());
  sample["skipped_chunks"] = skipped_count_;
  sample["skips_per_s"] = total.skips_per_second;
  sample["edge_sent_mbps"] = total.sent_mbps;
  samples_.push_back(std::move(sample));
  if (samples_.size() > max_sample_count) samples_.pop_front();

  json document{{"samples", samples_},
                {"controls", std::move(controls)},
                {"origins", std::move(origins)},
                {"sites", json::array()}};
  for (auto& [id, site] : sites) document["sites"].push_back(std::move(site));
  return document;
}

}  // namespace fogrelay
