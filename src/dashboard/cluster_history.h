// Turns successive statuses of a cluster into the document that the operations page shows.
#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"

namespace fogrelay {

class ClusterHistory {
 public:
  static constexpr std::size_t max_sample_count = 180;

  // `replies` must list the same endpoints in every call, and `now` must increase.
  // web/operations/api.js describes the result.
  [[nodiscard]] nlohmann::json add_replies(TimePoint now, const std::vector<ServerReply>& replies);

 private:
  struct EdgeCounters {
    TimePoint time;
    double uptime_seconds = 0;
    double sent_byte_count = 0;
    double skipped_count = 0;
  };
  struct EdgeRates {
    double sent_mbps = 0;
    double skips_per_second = 0;
  };
  EdgeRates update_edge(TimePoint now, const ServerStatus& status);

  std::map<std::uint32_t, EdgeCounters> edges_;  // By site id.
  double skipped_count_ = 0;                     // Does not fall when an edge restarts.
  std::deque<nlohmann::json> samples_;
};

}  // namespace fogrelay
