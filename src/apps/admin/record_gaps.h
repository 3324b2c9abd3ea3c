// Which sites' records of viewers are missing from an answer, although their edges did not fail to
// answer.
#pragma once

#include "apps/admin/admin_client.h"

namespace fogrelay::admin {

struct RecordGap {
  std::uint32_t site_id = 0;
  std::string text;  // It names the site, the time and the cause.
};

// In seconds since the Unix epoch.
struct RecordPeriod {
  std::int64_t start_time_s = 0;
  std::int64_t end_time_s = 0;
};

// Records expire only if `now_s` is set.
[[nodiscard]] std::vector<RecordGap> find_record_gaps(const std::vector<ServerReply>& replies,
                                                      RecordPeriod period,
                                                      std::optional<std::int64_t> now_s);
// By site id: when the first edge learned that the site had left the list.
[[nodiscard]] std::map<std::uint32_t, std::int64_t> find_removal_times_s(
    const std::vector<ServerReply>& replies);
// Of the last day, for the counts that span the edges' restarts.
[[nodiscard]] std::vector<RecordGap> find_recent_record_gaps(
    const std::vector<ServerReply>& replies);

}  // namespace fogrelay::admin
