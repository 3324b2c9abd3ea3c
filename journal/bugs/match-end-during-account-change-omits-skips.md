# If `end-match` falls between the two sessions of an account change, the player omits the match's last skips.

Status: fixed. Area: Access.

**Found by** a code review, as the remainder of [offline-account-change-logs-wrong-skips](offline-account-change-logs-wrong-skips.md).
A player that went offline as its old session ended, 3 s before `end-match`, logged 110 of 165 chunks, and no `gap`.

**Cause.** The new session makes a first join, which has no position, so no edge names the match's last chunk to it.
`MatchFollower` discards its first unlogged chunk at `ended`.

**Fix.** The [playback log](../playback-log.md) outlives the session, and the first join requests the index from its position.

**Test.** `OfflineAccountChangeTest.LogsTheLastChunksIfTheMatchEndsBetweenTheSessions`.
