# A rollout that was set during an outage left its chunks unlogged, and then logged the time on the CDN as skips.

Status: fixed. Area: Delivery.

**Found by** a tester, on real processes, in 4 of 4 runs: 570 skips for 261 missed chunks.

**Cause.** Only a lease holder was told that it was outside the rollout. A player that rejoined, or had changed its account, waited with a position in
its log.

**Fix.** Both are told too. The player logs what was due at that time, and nothing later ([the log of a suspended
player](../match-authority.md#the-log-outside-a-match-boundary)). When it plays the same match again, a `gap` marks the video that its output omits;
that event was missing after every rollout.

**Test.** `RolloutInOutageTest`, and `set-rollout` in the random schedules.
