# After an edge's freeze, single viewers skipped for over 7 s.

Status: fixed. Area: Edges.

**Found by** `ShortfallTest`. A lone edge whose reserve is in use freezes for 8 s. The fog nodes then stay 1.4 s behind, and the players' urgent repairs keep the edge's queue at 1 s. In four freezes, one to three
players went on skipping until the 14th second or later, and the test passed or failed with each change of a message.

**Causes.** A trace of one such player showed two:

1. A late node drops stripes, so the player's report marked it as lossy. `make_report` did not update the supply, so the next tick took it for complete and left four nodes before any replacement. Other players took their slots.
2. The edge refused the direct stripes in their place, because its backlog was above the budget. That backlog consisted of repairs, which are accepted up to a higher level, so it never fell.

**Fix.** `make_report` updates the supply. Without a ladder, an urgent grant ignores the backlog if the edge's capacity is intact and completes all its players. With a ladder the refusal stays, since it lets the player step down.
Either change alone left skips after 7 s in three of four freezes. With both, six freezes had none.

**Tests.** `NobodySkips7SecondsAfterTheEdgeWasFrozen` and `KeepsALossyFogNodeUntilItIsReplaced`.
