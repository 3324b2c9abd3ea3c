// Turns successive statuses of a cluster into the document that the operations page shows.
#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "apps/admin/cluster_problems.h"
#include "apps/dashboard/server_history.h"

namespace fogrelay::dashboard {

class ClusterHistory {
 public:
  static constexpr std::size_t max_sample_count = 180;

  // `replies` must list the same endpoints in every call, and `now` must increase.
  // web/operations/api.js describes the result.
  [[nodiscard]] nlohmann::json add_replies(TimePoint now,
                                           const std::vector<admin::ServerReply>& replies);
  // Of the latest replies, with what only the earlier ones tell.
  [[nodiscard]] const std::vector<admin::Problem>& get_problems() const { return problems_; }

 private:
  [[nodiscard]] nlohmann::json create_sample(TimePoint now, const admin::ClusterSummary& summary);
  [[nodiscard]] admin::ProblemSeverity update_skip_severity(
      TimePoint now, const std::vector<admin::ServerReply>& replies);
  [[nodiscard]] double count_lost_fog_nodes(TimePoint now,
                                            const std::vector<admin::ServerReply>& replies,
                                            const admin::ClusterSummary& summary);
  void add_viewer_counts(const admin::ClusterSummary& summary,
                         const std::map<ServerName, admin::Figure>& previous_counts);

  std::map<Role, std::vector<ServerHistory>> servers_;  // In the order of `replies`.
  std::deque<nlohmann::json> samples_;
  std::vector<admin::Problem> problems_;
  std::deque<std::pair<TimePoint, double>> fog_node_counts_;  // Of the last 30 s.
  std::deque<double> viewer_counts_;  // Of the last polls that an edge has answered.
  TimePoint widespread_skip_time_ = infinite_past;
};

}  // namespace fogrelay::dashboard
