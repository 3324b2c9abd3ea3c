// What the record of delivered span records proves about a player's knowledge of a match's end.
#pragma once

#include <span>

#include "testing/checker/control_history.h"

namespace fogrelay::checker {

// True if a player could have logged the chunk `sequence` after reporting the end of its match.
// Either it received the span records up to that end, or an edge had them, or must have had them,
// for long enough on a path without a fault or a lost packet. `session` is one of
// `process_sessions`.
[[nodiscard]] bool is_match_end_available(const RunDescription& description, const Record& record,
                                          const ControlHistory& controls,
                                          const SessionRecord& session,
                                          std::span<const SessionRecord> process_sessions,
                                          TrackId track, SequenceNumber sequence);

}  // namespace fogrelay::checker
