# A player that has left the stream serves a revoked account until its return.

Status: open. Area: Access.

**Found by** a tester of [the suspension](../one-stream-per-line.md). The gateway served 14 more segments from the CDN, and answered 403 after 28 s instead of 1 s.
The minimum suspension doubles while returns fail, up to 5 minutes. The player gets no chunk in that time, and the CDN's own access control still applies.

**Cause.** A suspended player has no session, so no edge sends it the denial.

**Attempts.** None. A fix needs a session without an admission, which changes the player and the edge. Shorter suspensions would only bound the delay,
and each return costs a narrow line a stall.

**Test.** `test_suspended_player_learns_of_its_revocation` is expected to fail.
