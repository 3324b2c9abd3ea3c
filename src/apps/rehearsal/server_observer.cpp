#include "apps/rehearsal/server_observer.h"

#include <cmath>

namespace fogrelay::rehearsal {
namespace {

double sum_rehearsal_metric(const admin::ServerStatus& status, std::string_view name) {
  double sum = 0;
  for (const admin::ViewerGroupStatus& group : status.viewer_groups)
    sum += group.client_name == "rehearsal" ? admin::get_metric_value(group.metrics, name) : 0;
  return sum;
}

// Divides `byte_count` evenly among the load intervals of [start_time, end_time).
void add_wire_bytes(Duration start_time, Duration end_time, double byte_count,
                    std::vector<std::uint64_t>& wire_bytes) {
  const Duration interval = checker::load_interval;
  for (std::int64_t index = std::max(start_time, 0us) / interval; index * interval < end_time;
       ++index) {
    const Duration overlap =
        std::min(end_time, (index + 1) * interval) - std::max(start_time, index * interval);
    wire_bytes.resize(std::max<std::size_t>(wire_bytes.size(), index + 1));
    wire_bytes[index] +=
        std::llround(byte_count * to_seconds(overlap) / to_seconds(end_time - start_time));
  }
}

}  // namespace

void ServerObserver::add_replies(Duration time, const std::vector<admin::ServerReply>& replies) {
  for (const admin::ServerReply& reply : replies) {
    if (reply.status && reply.endpoint.name.role == Role::edge)
      add_edge_status(time, *reply.status, edges_[reply.endpoint.name.id]);
  }
  std::ignore = cluster_history_.add_replies(TimePoint{time}, replies);
  std::vector<admin::Problem> problems = cluster_history_.get_problems();
  had_critical_problem_ |=
      std::ranges::count(problems, admin::ProblemSeverity::critical, &admin::Problem::severity) > 0;
  // The dashboard's problem names only the site.
  for (const admin::ServerReply& reply : replies) {
    if (!reply.status)
      problems.push_back({.title = format_server_name(reply.endpoint.name) + " does not answer"});
  }
  match_history_.add_poll(to_seconds(time), nlohmann::json::object(), problems);
}

void ServerObserver::add_edge_status(Duration time, const admin::ServerStatus& status,
                                     EdgeState& edge) {
  edge.traffic.egress_cap = {
      static_cast<std::uint64_t>(8 * status.get_metric("edge_egress_cap_bytes_per_second"))};
  if (edge.status) {
    // A restarted edge counts from zero.
    if (status.uptime_seconds < edge.status->uptime_seconds) edge.status.emplace();
    const auto get_increase = [&](std::string_view name) {
      return static_cast<std::uint64_t>(std::max(
          sum_rehearsal_metric(status, name) - sum_rehearsal_metric(*edge.status, name), 0.0));
    };
    totals_.admission_count += get_increase("edge_viewer_starts_total");
    totals_.played_count += get_increase("edge_viewer_played_chunks_total");
    totals_.skipped_count += get_increase("edge_viewer_skipped_chunks_total");
    add_wire_bytes(edge.status_time, time,
                   std::max(status.get_metric("edge_sent_bytes_total") -
                                edge.status->get_metric("edge_sent_bytes_total"),
                            0.0),
                   edge.traffic.wire_bytes);
  }
  edge.status = status;
  edge.status_time = time;
}

ServerRecord ServerObserver::create_record(Duration end_time) const {
  ServerRecord record{.totals = totals_, .had_critical_problem = had_critical_problem_};
  for (const auto& [site_id, edge] : edges_) record.edges.push_back(edge.traffic);
  for (const dashboard::Incident& incident : match_history_.get_incidents()) {
    const Duration start = std::max(from_seconds(incident.start_time_s), 0us);
    if (start >= end_time) continue;
    record.incidents.push_back(
        {.start = start,
         .end = incident.end_time_s ? from_seconds(*incident.end_time_s) : start,
         .text = incident.first_title,
         .is_permanent = !incident.end_time_s});
  }
  return record;
}

}  // namespace fogrelay::rehearsal
