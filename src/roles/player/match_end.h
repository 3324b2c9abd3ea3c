// Decides whether a session's match has ended, and at which chunk. See journal/match-end.md.
#pragma once

#include "roles/player/edges/edge_client.h"

namespace fogrelay::player {

class MatchEnd {
 public:
  // The references must outlive *this.
  MatchEnd(const Settings& settings, Timeline& timeline, EdgeClient& client)
      : settings_(settings), timeline_(timeline), client_(client) {}

  // `status` has StreamError::ended.
  void handle_report(TimePoint now, EdgeConnection& edge, const EdgeStatus& status);
  // Returns true once the match has ended, and each of its known chunks is played or logged.
  [[nodiscard]] bool run_tick(TimePoint now);
  // True if the record did not follow the report in time. Only edges can then have further chunks.
  [[nodiscard]] bool is_record_overdue(TimePoint now) const {
    return report_time_ && record_time_.value_or(now) - *report_time_ >= settings_.playout_deadline;
  }

 private:
  // The index's record of the end of the player's match, or nullptr.
  [[nodiscard]] const IndexRecord* find_end_record() const;
  // True if the edges may yet receive a record that names further chunks of the match.
  [[nodiscard]] bool expects_record(TimePoint now) const;
  // Reports are unsigned, so one edge alone cannot end a match that has no record of its end.
  [[nodiscard]] bool is_report_confirmed(TimePoint now) const;

  const Settings& settings_;
  Timeline& timeline_;
  EdgeClient& client_;
  std::optional<TimePoint> report_time_;  // When an edge's report of the end was first accepted.
  std::optional<TimePoint> record_time_;  // When the index first had the end.
  // Since when all reports have come from edges that reach an origin.
  TimePoint origin_contact_time_ = infinite_future;
};

}  // namespace fogrelay::player
