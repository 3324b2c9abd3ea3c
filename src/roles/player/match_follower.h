// Ends a player's session at the end of a match, and joins the next. See journal/match-end.md.
#pragma once

#include "roles/player/playback_log.h"
#include "roles/player/player.h"

namespace fogrelay::player {

// A player for one admission of one account.
class Session : public Player {
 public:
  // The newest lease that an edge has issued. It is empty if there is none.
  [[nodiscard]] virtual Bytes get_lease() const = 0;
  // True if the home edge may have closed the channel that would carry the session's last counts.
  [[nodiscard]] virtual bool is_channel_stale(TimePoint /*now*/) const { return false; }
  // True if every edge has left requests unanswered, so that no session could join.
  [[nodiscard]] virtual bool are_edges_silent(TimePoint /*now*/) const { return false; }
  // True from the end of a lease after an absence until the next admission.
  [[nodiscard]] virtual bool is_rejoining() const { return false; }
  // True once an edge has asked the player to leave, because of `set-rollout`.
  [[nodiscard]] virtual bool is_outside_rollout() const { return false; }
  // True if an edge sends no index records on a channel, after a denial or after shut_down.
  [[nodiscard]] virtual bool needs_index_queries() const { return false; }
  // Asks each such edge for the records of the log's open ranges. Also works after shut_down.
  virtual void send_index_queries(TimePoint /*now*/) {}
};

struct SessionContext {
  PlayerOutput& output;  // For the notices other than gaps.
  PlaybackLog& log;      // For plays, skips and gaps.
  // Of the account's previous session. It admits to no later match, but it opens a channel after
  // the token has expired, on which edges say whether that match has started.
  Bytes previous_lease;
};

using SessionFactory = std::function<std::unique_ptr<Session>(
    PlayerConfig config, const SessionContext& context, TimePoint now)>;

// Runs the result of `create_session`, and replaces it after each PlayerNotice::ended, so that the
// chunks between two matches do not count as skipped. `output` must outlive the result.
[[nodiscard]] std::unique_ptr<Player> follow_matches(PlayerConfig config, PlayerOutput& output,
                                                     TimePoint now, SessionFactory create_session);

}  // namespace fogrelay::player
