// Ends a player's session at the end of a match, and joins the next. See journal/match-end.md.
#pragma once

#include "roles/player/playback_log.h"
#include "roles/player/player.h"

namespace fogrelay::player {

// The session passes its plays, skips and gaps to `log`, and its other notices to `output`.
using SessionFactory = std::function<std::unique_ptr<Player>(
    PlayerConfig config, PlayerOutput& output, PlaybackLog& log, TimePoint now)>;

// Runs the result of `create_session`, and replaces it after each PlayerNotice::ended, so that the
// chunks between two matches do not count as skipped. `output` must outlive the result.
[[nodiscard]] std::unique_ptr<Player> follow_matches(PlayerConfig config, PlayerOutput& output,
                                                     TimePoint now, SessionFactory create_session);

}  // namespace fogrelay::player
