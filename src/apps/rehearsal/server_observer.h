// Builds the ServerRecord from successive statuses of the cluster's servers.
#pragma once

#include "apps/dashboard/cluster_history.h"
#include "apps/dashboard/match_history.h"
#include "apps/rehearsal/host_record.h"

namespace fogrelay::rehearsal {

class ServerObserver {
 public:
  // `replies` must list the same endpoints in every call, and `time` must increase. The first call
  // precedes the first join, and gives the counters' initial values.
  void add_replies(Duration time, const std::vector<admin::ServerReply>& replies);
  // Omits the incidents that start at `end_time` or later.
  [[nodiscard]] ServerRecord create_record(Duration end_time) const;

 private:
  struct EdgeState {
    EdgeTraffic traffic;
    std::optional<admin::ServerStatus> status;  // The latest.
    Duration status_time{};
  };
  void add_edge_status(Duration time, const admin::ServerStatus& status, EdgeState& edge);

  std::map<std::uint32_t, EdgeState> edges_;  // By site.
  PlaybackTotals totals_;
  bool had_critical_problem_ = false;
  dashboard::ClusterHistory cluster_history_;
  dashboard::MatchHistory match_history_;
};

}  // namespace fogrelay::rehearsal
