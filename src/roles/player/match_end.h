// Decides whether a session's match has ended, and at which chunk. See journal/match-authority.md.
#pragma once

#include "roles/player/edges/edge_client.h"

namespace fogrelay::player {

class MatchEnd {
 public:
  // The references must outlive *this.
  MatchEnd(const Settings& settings, Timeline& timeline, EdgeClient& client)
      : settings_(settings), timeline_(timeline), client_(client) {}

  void handle_status(TimePoint now, EdgeConnection& edge, const EdgeStatus& status);
  // Returns true once the match has ended, and each of its known chunks is played or logged. A
  // session without an admission may continue in the break, and gets that result once per status.
  [[nodiscard]] bool run_tick(TimePoint now);

 private:
  [[nodiscard]] bool was_admitted() const {
    return client_.get_lease().is_active() || client_.get_lease().has_ended();
  }
  // The index's record of the end of the player's match, or nullptr.
  [[nodiscard]] const IndexRecord* find_end_record() const;
  // True if a signed span has a later serial than `match`, or the signed catalog no longer gives
  // the player's track or any other to its stream.
  [[nodiscard]] bool has_signed_end(const MatchId& match) const;
  // True if each usable edge has recently reported a break.
  [[nodiscard]] bool is_break_reported(TimePoint now) const;

  const Settings& settings_;
  Timeline& timeline_;
  EdgeClient& client_;
  std::optional<TimePoint> end_time_;  // When has_signed_end first held.
  bool has_returned_break_ = false;    // Since the latest status.
};

}  // namespace fogrelay::player
