// What the record of delivered span records proves about a player's knowledge of a match's end.
#pragma once

#include "testing/checker/record.h"

namespace fogrelay::checker {

// True if a player could have logged the chunk `sequence` after reporting the end of its match.
// Either it received the span records up to that end, or an edge had them for long enough on a path
// without a fault or a lost packet. `process_lifetime` is that of the process of `session`, and
// `packets` are those of its last session.
[[nodiscard]] bool is_match_end_available(const RunDescription& description, const Record& record,
                                          const SessionRecord& session, Period process_lifetime,
                                          const std::vector<ControlPacket>& packets, TrackId track,
                                          SequenceNumber sequence);

}  // namespace fogrelay::checker
