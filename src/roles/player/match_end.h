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
  // True while playback has ended, and the session only polls its edges for the record of the end.
  [[nodiscard]] bool awaits_record() const { return record_deadline_.has_value(); }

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
  std::optional<TimePoint> record_deadline_;
  std::optional<MatchId> ended_match_;
  // Since when all reports have come from edges that reach an origin.
  TimePoint origin_contact_time_ = infinite_future;
};

}  // namespace fogrelay::player
