#include "apps/dashboard/cluster_history.h"

#include <map>
#include <span>

namespace fogrelay::dashboard {
namespace {

using nlohmann::json;
using enum ServerCounter;

admin::Figure sum_rates(std::span<const ServerHistory> servers, ServerCounter counter) {
  admin::Figure sum;
  for (const ServerHistory& server : servers) admin::add_figure(sum, server.get_rate(counter));
  return sum;
}

admin::Figure compute_fog_loss(std::span<const ServerHistory> schedulers) {
  double expected_count = 0;
  double lost_count = 0;
  for (const ServerHistory& scheduler : schedulers) {
    expected_count += scheduler.get_window_increase(expected_stripes).value_or(0);
    lost_count += scheduler.get_window_increase(lost_stripes).value_or(0);
  }
  return expected_count > 0 ? admin::Figure{lost_count / expected_count} : std::nullopt;
}

json describe_server(const admin::ServerReply& reply, const ServerHistory& history) {
  const auto [role, id] = reply.endpoint.name;
  json server{{"id", id},
              {"address", format_address(reply.endpoint.address)},
              {"health", admin::get_health_name(admin::get_health(reply))},
              {"error", reply.error}};
  const auto set_figure = [&](const char* key, admin::Figure figure, double factor = 1) {
    server[key] = admin::encode_figure(admin::scale_figure(figure, factor));
  };
  const std::optional<TimePoint> answer_time = history.get_answer_time();
  set_figure("answer_time_s",
             answer_time ? to_seconds(answer_time->time_since_epoch()) : admin::Figure{});
  if (role == Role::origin) {
    server["active"] = reply.status && reply.status->is_active;
  } else if (role == Role::edge) {
    set_figure("admitted", admin::find_metric(reply, "edge_players_admitted"));
    set_figure("delay_p99_ms", admin::find_delay_p99(reply), 1000);
    set_figure("skipped_chunks",
               reply.status ? history.get_total(skipped_chunks) : admin::Figure{});
    set_figure("repairs_per_s", history.get_rate(repair_stripes));
    set_figure("sent_mbps", history.get_rate(sent_bytes), admin::mbps_per_byte_rate);
    set_figure("cap_mbps", admin::find_metric(reply, "edge_egress_cap_bytes_per_second"),
               admin::mbps_per_byte_rate);
  } else {
    set_figure("fog_nodes", admin::find_metric(reply, "scheduler_fog_nodes"));
    set_figure("fog_loss", compute_fog_loss({&history, 1}));
    set_figure("slots", admin::find_metric(reply, "scheduler_slots"));
    set_figure("needed_slots", admin::find_metric(reply, "scheduler_slots_needed"));
  }
  return server;
}

}  // namespace

json ClusterHistory::create_sample(TimePoint now, const admin::ClusterSummary& summary) {
  const std::vector<ServerHistory>& edges = servers_[Role::edge];
  json sample = summary;
  sample.erase("controls");
  sample.erase("tracks");
  sample["time_s"] = to_seconds(now.time_since_epoch());
  if (summary.skipped_chunk_count) {
    double skipped_count = 0;
    for (const ServerHistory& edge : edges) skipped_count += edge.get_total(skipped_chunks);
    sample["skipped_chunks"] = skipped_count;
  }
  sample["skips_per_s"] = admin::encode_figure(sum_rates(edges, skipped_chunks));
  sample["repairs_per_s"] = admin::encode_figure(sum_rates(edges, repair_stripes));
  sample["edge_sent_mbps"] = admin::encode_figure(
      admin::scale_figure(sum_rates(edges, sent_bytes), admin::mbps_per_byte_rate));
  sample["fog_loss"] = admin::encode_figure(compute_fog_loss(servers_[Role::scheduler]));
  return sample;
}

admin::ProblemSeverity ClusterHistory::update_skip_severity(
    TimePoint now, const std::vector<admin::ServerReply>& replies) {
  if (admin::are_skips_widespread(replies)) widespread_skip_time_ = now;
  return now - widespread_skip_time_ <= ServerHistory::window_duration
             ? admin::ProblemSeverity::critical
             : admin::ProblemSeverity::warning;
}

json ClusterHistory::add_replies(TimePoint now, const std::vector<admin::ServerReply>& replies) {
  json origins = json::array();
  std::map<std::uint32_t, json> sites;
  std::set<std::uint32_t> skipping_site_ids;
  std::set<std::uint32_t> overdue_site_ids;
  std::map<Role, std::size_t> server_counts;
  for (const admin::ServerReply& reply : replies) {
    const auto [role, id] = reply.endpoint.name;
    const std::size_t index = server_counts[role]++;
    if (index == servers_[role].size()) servers_[role].emplace_back();
    ServerHistory& history = servers_[role][index];
    history.add_reply(now, reply);
    if (history.get_window_increase(skipped_chunks) > 0) skipping_site_ids.insert(id);
    if (history.are_reports_overdue()) overdue_site_ids.insert(id);
    if (role == Role::origin) {
      origins.push_back(describe_server(reply, history));
    } else if (role != Role::packager) {
      sites[id][std::string{get_role_name(role)}] = describe_server(reply, history);
    }
  }

  const admin::ClusterSummary summary = admin::summarize_cluster(replies, overdue_site_ids);
  samples_.push_back(create_sample(now, summary));
  if (samples_.size() > max_sample_count) samples_.pop_front();

  problems_ =
      admin::find_problems(replies, summary, skipping_site_ids, update_skip_severity(now, replies));
  json document{{"samples", samples_},
                {"problems", problems_},
                {"controls", summary.control_notes},
                {"tracks", summary.tracks},
                {"origins", std::move(origins)},
                {"sites", json::array()}};
  for (auto& [id, site] : sites) document["sites"].push_back(std::move(site));
  return document;
}

}  // namespace fogrelay::dashboard
