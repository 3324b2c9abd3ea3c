# Bytes that are still uncredited when a player's session ends are lost

Status: open. Area: Accounting.

**Found by** a model tester. Players could not reach their nodes' scheduler for their last 70 s, and 11% of the bytes were credited.
The manual had promised a loss of at most 5 s. With 5% loss and matches of a minute, single nodes got 98.4%.

**Cause.** Only a node's present scheduler has the heartbeats that bound its credit. At an exit or at `end-match`, the player sends
its requests once more, and awaits no reply.

**Fix.** None was attempted. A partition needs schedulers to forward requests to each other, or the node to relay them.

**Test.** `CreditTest.OpenBugPlayerThatExitsWithoutASchedulerLosesOneReport`.
