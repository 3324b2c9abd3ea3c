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
  // Returns true once the match has ended, and each of its chunks is played or logged.
  [[nodiscard]] bool run_tick(TimePoint now);

 private:
  // Releases the held skips that an edge has named without reporting an end soon afterwards.
  void release_named_skips(TimePoint now);
  // True if the edges agree that the match has ended. One edge may have missed its start.
  [[nodiscard]] bool is_end_confirmed(TimePoint now) const;
  // True if report_ is only a lower bound, or if the player has missed chunks and an edge has yet
  // to report where the match ended.
  [[nodiscard]] bool needs_further_reports(TimePoint now) const;

  const Settings& settings_;
  Timeline& timeline_;
  EdgeClient& client_;
  std::unique_ptr<EdgeStatus> report_;  // The one that locates the end best.
  bool has_new_report_ = false;         // Since the last tick.
  std::optional<TimePoint> confirmation_time_;
  SequenceNumber named_sequence_;  // StreamInfo::get_edge_named_sequence at naming_time_.
  TimePoint naming_time_ = infinite_past;
};

}  // namespace fogrelay::player
