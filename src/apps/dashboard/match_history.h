// The problems and the totals of the last hours, for the operations page. See
// journal/match-history.md.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "apps/admin/cluster_problems.h"

namespace fogrelay::dashboard {

// One period in which polls have found the same kind of problem, with the same severity, at the
// same servers if it names any. Times are seconds since the Unix epoch.
struct Incident {
  std::string kind;
  std::string first_title;
  bool is_critical = false;
  double start_time_s = 0;
  double last_time_s = 0;  // Of the last poll that found it.
  // Of the next poll. Unset while the problem lasts, and if no dashboard saw its end.
  std::optional<double> end_time_s;
  std::set<std::uint32_t> site_ids;
  admin::Figure max_viewer_count;
  // Set until Problem::elapsed_s has corrected the start: the end of the kind's previous incident.
  std::optional<double> earliest_start_time_s;
  std::set<ServerName> servers;  // Those of Problem::servers that have not recovered. Not stored.
};

class MatchHistory {
 public:
  static constexpr double sample_interval_s = 10;
  static constexpr double retention_s = 12 * 3600;
  static constexpr std::size_t max_incident_count = 500;

  MatchHistory() = default;
  // Continues from the result of create_document. Throws if `document` is not one.
  explicit MatchHistory(const nlohmann::json& document);

  // `sample` is from ClusterHistory. Returns true at first, if an incident has begun or ended, or
  // if a sampling interval has begun.
  bool add_poll(double time_s, const nlohmann::json& sample,
                const std::vector<admin::Problem>& problems);
  // web/operations/api.js describes it.
  [[nodiscard]] nlohmann::json create_document() const;
  [[nodiscard]] const std::vector<Incident>& get_incidents() const { return incidents_; }
  // The share of the period's whole sampling intervals in which a dashboard has polled.
  [[nodiscard]] double measure_coverage(double start_time_s, double end_time_s) const;

 private:
  bool add_sample(double time_s, const nlohmann::json& sample);
  bool add_problem(double time_s, const admin::Problem& problem);
  bool add_server_problem(double time_s, const admin::Problem& problem);
  [[nodiscard]] bool may_continue(double time_s, const Incident& incident) const;
  void remove_old_entries(double time_s);

  std::deque<nlohmann::json> samples_;  // Each has the worst values of its interval.
  std::vector<Incident> incidents_;     // In the order of their first polls.
  std::optional<double> poll_time_s_;   // Of the previous poll of this process.
};

}  // namespace fogrelay::dashboard
