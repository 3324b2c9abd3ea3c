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
  // Of the latest replies.
  [[nodiscard]] const std::vector<admin::Problem>& get_problems() const { return problems_; }

 private:
  [[nodiscard]] nlohmann::json create_sample(TimePoint now, const admin::ClusterSummary& summary);
  [[nodiscard]] admin::ProblemSeverity update_skip_severity(
      TimePoint now, const std::vector<admin::ServerReply>& replies);

  std::map<Role, std::vector<ServerHistory>> servers_;  // In the order of `replies`.
  std::deque<nlohmann::json> samples_;
  std::vector<admin::Problem> problems_;
  TimePoint widespread_skip_time_ = infinite_past;
};

}  // namespace fogrelay::dashboard
