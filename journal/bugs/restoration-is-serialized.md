# Small edges restore the last lowered viewers of a full cluster one or two per keyframe

Status: open. Area: Delivery.

**Found by** the simulator: `below_entitlement` in 8 of 10,000 schedules. Restoration took over 20 s.

**Cause.** `RenditionPlanner::restore_players` reserves a whole stream for each switch, from the offer until the player has
reported its fog nodes. A player that keeps its nodes fetches only 0.1 to 0.3 s of the stream from the edge.

**Partial fix.** Up to 90% of the fog supply, such a switch counts as 0.3 streams. In ten schedules that had shown the bug, the
late viewers fell from 60 to 14, and the failing schedules from 7 to 6. Forty new schedules with rendition outages have 186
skips instead of 193. Beyond 90%, nodes refuse the larger stripes, and a player may need the whole stream: a smaller
reservation for all [caused skips](../restoration.md#what-did-not-work).

**Further attempt.** One edge can finish early and stay idle, while the other borrows its capacity only for the first switch of
each keyframe interval. Borrowing for all of them, in proportion to the lowered viewers, left 7 late viewers instead of 20 in eight
seeds of 9609694, without a skip. The schedule still failed, and transient schedule 7800097 did not improve. It is not in use.

**Tests.** `scenarios/random/transient-9602659.toml` passes now. `scenarios/known-bugs/transient-9609694.toml` is expected to fail.
