// What the harness's record of dropped packets proves about a player's contact with edges. A
// packet counts as lost if Record::losses has it, or if a fault cut its path.
#pragma once

#include "testing/checker/record.h"

namespace fogrelay::checker {

// True if the player kept asking throughout `period`, and each of its packets was lost, or drew a
// cookie or a lost reply, or was still under way at the end. An ignored packet makes it false.
[[nodiscard]] bool is_join_lost(const RunDescription& description, const Record& record,
                                const SessionRecord& session, Period period);
// The same for a player that asks for the stream's position, but replies may arrive. If none of
// its own packets was lost, a fault must have cut each edge that it asked from the origins. While a
// browser replaces its connection to a restarted edge, its packets to that edge count as lost.
[[nodiscard]] bool is_stream_position_lost(const RunDescription& description, const Record& record,
                                           const SessionRecord& session, Period period);
// True if faults impaired the player in `period`, and between them it kept asking and no edge
// ignored it. It need not ask in one retry interval before the first, or within 1 s after one.
[[nodiscard]] bool is_contact_lost(const RunDescription& description, const Record& record,
                                   const SessionRecord& session, Period period);
// True if a fault after `t0` had stopped, or cut from the origins, each edge that answered the
// player at its return. Requires SessionRecord::has_returned.
[[nodiscard]] bool is_return_position_lost(const RunDescription& description,
                                           const SessionRecord& session, RunTime t0);
// True if a hello or cookie was lost without which the handshake with `edge` would have finished
// within `period`.
[[nodiscard]] bool is_handshake_lost(const RunDescription& description, const Record& record,
                                     const SessionRecord& session, NodeIndex edge, Period period);
// The longest part of `absence` that runs from a fault or a lost packet to another, and between
// whose faults the player kept asking and no edge ignored it.
[[nodiscard]] Duration measure_forced_absence(const RunDescription& description,
                                              const Record& record, const SessionRecord& session,
                                              Period absence);

}  // namespace fogrelay::checker
