# A player that is offline for a whole break without input logs none of the chunks that it missed.

Status: fixed. Area: Delivery.

**Found by** a model tester. The encoder stops at `end-match` and resumes at `start-match`. Each of 3 players logged `gap` and
`ended`, but none of its 18 missed chunks. It is a regression of [break-logged-as-skips](break-logged-as-skips.md).

**Cause.** `MatchBreaks::finish_break` stores the latest chunk's key id K, which is still the old match's. The player
holds K + 1 in advance, so `find_next_break` treats the break as passed, and the edge names no position.

**Fix.** The edge also stores K + 2, the first key id after the match. A player without that key has not passed the break, once
a chunk has it. Requiring K + 2 unconditionally would end every session of the next match if the origin had missed the controls.

**Test.** `MatchEndLogTest`: `OutageSpansABreakWithoutInput`, `OutageSpansABreakBetweenTwoChunks` and, for the rejected variant,
`NextMatchPlaysIfTheOriginMissedBothControls`.
