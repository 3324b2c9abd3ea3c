#include "apps/dashboard/cluster_history.h"

#include <map>
#include <ranges>
#include <span>

#include "apps/admin/match_summary.h"
#include "apps/admin/record_gaps.h"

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
    set_figure("viewers", admin::count_served_viewers(reply));
    set_figure("delay_p99_ms", admin::find_delay_p99(reply), 1000);
    set_figure("skipped_chunks", reply.status ? history.get_skipped_count() : admin::Figure{});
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
    for (const ServerHistory& edge : edges) skipped_count += edge.get_skipped_count().value_or(0);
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

double ClusterHistory::count_lost_fog_nodes(TimePoint now,
                                            const std::vector<admin::ServerReply>& replies,
                                            const admin::ClusterSummary& summary) {
  constexpr Duration window_duration = 30s;
  constexpr double max_churn_fraction = 0.03;
  const admin::MatchSummary matches = admin::summarize_matches(replies);
  // Nodes move between schedulers while one fails, and leave them when the fleet idles.
  if (matches.idle_scheduler_count > 0 ||
      std::ranges::any_of(replies, [](const admin::ServerReply& reply) {
        return reply.endpoint.name.role == Role::scheduler &&
               admin::get_health(reply) != admin::Health::ready;
      })) {
    fog_node_counts_.clear();
    return 0;
  }
  const double count =
      fog_node_counts_.emplace_back(now, summary.fog_node_count.value_or(0)).second;
  while (fog_node_counts_.front().first < now - window_duration) fog_node_counts_.pop_front();
  const double max_count = std::ranges::max(fog_node_counts_ | std::views::values);
  return max_count - count > max_churn_fraction * max_count ? max_count - count : 0;
}

// An edge that has failed or is draining no longer has the viewers that this has affected.
void ClusterHistory::add_viewer_counts(const admin::ClusterSummary& summary,
                                       const std::map<ServerName, admin::Figure>& previous_counts) {
  // The edges may fail in successive polls, before their viewers have moved.
  admin::Figure viewer_count = summary.playing_count;
  admin::add_figure(viewer_count, summary.starved_count);
  admin::add_figure(viewer_count, summary.stalled_count);
  if (viewer_count) {
    viewer_counts_.push_back(*viewer_count);
    if (viewer_counts_.size() > 3) viewer_counts_.pop_front();
  }
  for (admin::Problem& problem : problems_) {
    for (auto& [name, count] : problem.servers) count = std::max(count, previous_counts.at(name));
    if (!viewer_count && !viewer_counts_.empty() && problem.topic == "servers" &&
        problem.severity == admin::ProblemSeverity::critical)
      problem.viewer_count = std::ranges::max(viewer_counts_);
  }
}

json ClusterHistory::add_replies(TimePoint now, const std::vector<admin::ServerReply>& replies) {
  json origins = json::array();
  std::map<std::uint32_t, json> sites;
  std::set<std::uint32_t> skipping_site_ids;
  std::map<ServerName, admin::Figure> previous_viewer_counts;
  std::map<Role, std::size_t> server_counts;
  for (const admin::ServerReply& reply : replies) {
    const auto [role, id] = reply.endpoint.name;
    const std::size_t index = server_counts[role]++;
    if (index == servers_[role].size()) servers_[role].emplace_back();
    ServerHistory& history = servers_[role][index];
    previous_viewer_counts[reply.endpoint.name] = history.get_viewer_count();
    history.add_reply(now, reply);
    if (history.get_window_increase(skipped_chunks) > 0) skipping_site_ids.insert(id);
    if (role == Role::origin) {
      origins.push_back(describe_server(reply, history));
    } else if (role != Role::packager) {
      sites[id][std::string{get_role_name(role)}] = describe_server(reply, history);
    }
  }

  const admin::ClusterSummary summary = admin::summarize_cluster(replies);
  samples_.push_back(create_sample(now, summary));
  const double lost_node_count = count_lost_fog_nodes(now, replies, summary);
  samples_.back()["lost_fog_nodes"] = lost_node_count;
  if (samples_.size() > max_sample_count) samples_.pop_front();

  problems_ =
      admin::find_problems(replies, summary, skipping_site_ids, update_skip_severity(now, replies));
  add_viewer_counts(summary, previous_viewer_counts);
  json document{{"samples", samples_},
                {"problems", problems_},
                {"controls", summary.control_notes},
                {"tracks", summary.tracks},
                {"origins", std::move(origins)},
                {"incomplete", json::array()},
                {"sites", json::array()}};
  for (const admin::RecordGap& gap : admin::find_recent_record_gaps(replies))
    document["incomplete"].push_back(gap.text);
  // The page shows it in the panel of the fog nodes, because nobody has to act on it.
  if (lost_node_count > 0) {
    problems_.push_back({.severity = admin::ProblemSeverity::warning,
                         .topic = "fog",
                         .title = "Fog nodes were lost"});
  }
  for (auto& [id, site] : sites) document["sites"].push_back(std::move(site));
  return document;
}

}  // namespace fogrelay::dashboard
