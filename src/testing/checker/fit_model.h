// Whether a player fits: whether the scenario's supply and its own link can carry it. The model
// errs towards "no", so that a player that fits and does not play proves a fault of the system.
#pragma once

#include "testing/checker/record.h"

namespace fogrelay::checker {

// True if the player reaches an edge throughout `period`, on a link with enough rate for the
// track, its repairs and any stray stream, and with time for enough repairs before each deadline.
[[nodiscard]] bool is_link_sufficient(const RunDescription& description,
                                      const SessionRecord& session, Period period, TrackId track);
// The first time after `time` at which an input of is_link_sufficient changes, or `never`. If a
// link is insufficient in a period that starts at `time`, it is so in every later one that starts
// before then.
[[nodiscard]] RunTime find_next_link_change(const RunDescription& description,
                                            const SessionRecord& session, RunTime time);
// True if the player's link, without any fault, lacks the rate for the lowest track and its
// repairs.
[[nodiscard]] bool has_slow_line(const RunDescription& description, NodeIndex player);
// True if no fault takes supply from the audience at any time in `period`.
[[nodiscard]] bool is_supply_intact(const RunDescription& description, Period period);
// True if the supply, whatever earlier faults have left of it, does not change in `period`.
[[nodiscard]] bool is_supply_constant(const RunDescription& description, Period period);
// True if the nodes without a fault in `period` can carry all the sessions that are admitted in it,
// each at its admitted rendition.
[[nodiscard]] bool is_supply_sufficient(const RunDescription& description, const Record& record,
                                        Period period);
// True if the node is crashed, frozen or partitioned from any role at some time in `period`.
[[nodiscard]] bool has_outage(const NodeDescription& node, Period period);

}  // namespace fogrelay::checker
