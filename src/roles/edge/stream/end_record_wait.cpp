#include "roles/edge/stream/end_record_wait.h"

#include <algorithm>

namespace fogrelay::edge {
namespace {

// The operator's command reaches a connected leader at about the same time as the edge.
constexpr Duration max_leader_lag = 500ms;
// For an origin to get the controls from the edges. The next match must play even if it does not.
constexpr Duration next_match_timeout = 3s;

}  // namespace

void EndRecordWait::update_state(TimePoint now, const IndexRecord* span, const MatchTable& matches,
                                 Duration origin_silence) {
  const MatchId match = span != nullptr ? matches.get_match(span->match.stream_id) : MatchId{};
  if (span == nullptr || is_break(span->match) || match.serial <= span->match.serial) {
    *this = {};
    return;
  }
  const bool has_origin = origin_silence < max_leader_lag;
  start_time_ = std::min(start_time_, has_origin ? now + max_leader_lag : now);
  if (has_origin && !is_break(match)) end_time_ = std::min(end_time_, now + next_match_timeout);
}

}  // namespace fogrelay::edge
