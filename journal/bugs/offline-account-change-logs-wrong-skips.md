# A player that changes its account while it is offline can omit skips, or log a break as skips.

Status: fixed. Area: Access.

**Found by** a model tester. With `end-match` or two restarts of the origin in the outage, each of 4 players logged only a `gap` for
at least 16 chunks. With a whole break in the outage, each logged the break's chunks as skips.

**Cause.** `MatchFollower` discarded the session. The new one makes a first join, for which edges name no break and no earlier epoch.

**Fix.** The old session continues until an edge has answered an update from after the change, and the session has logged what that
names. No new session could join earlier. Waiting for the end of the gap instead would outlast every outage of the input. A denial of
the old account ends the wait, and is not reported.

**Cost.** A change takes one more round trip, or up to 5 s if the edges' replies are incomplete. The new session still carries no
position, so the fix does not cover [an `end-match`](match-end-during-account-change-omits-skips.md) between the old session's end and the new one's first chunk.

**Later.** The [playback log](../playback-log.md) replaced this wait with a lookup in the stream index.

**Test.** `OfflineAccountChangeTest`. `AccountChangeToAnotherRenditionReportsAGap` now reads the old track's last chunk after that round trip.
