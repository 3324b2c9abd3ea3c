# Bytes that are still uncredited when a player exits are lost

Status: fixed. Area: Accounting.

**Found by** a model tester. Players could not reach their nodes' scheduler for their last 70 s, and 11% of the bytes were credited.
The manual had promised a loss of at most 5 s. With 5% loss and matches of a minute, single nodes got 98.4%.

**Cause.** Only a node's present scheduler has the heartbeats that bound its credit. At an exit, the player sends
its requests once more, and awaits no reply.

**First fix.** Only [the end of a match](uncredited-bytes-lost-at-match-end.md) is fixed, and only if the player's token is still valid and
of the same account. An exit now sends each request twice, so that with 5% of independent loss 1 exit in 400 loses its last 5 s, instead of 1 in 20.
If a player reaches no scheduler before it exits, no server can learn its count. If it reaches another one, schedulers would have to forward requests to each other, or the node to relay
them. That was not built.

**Fix.** The fog node holds the [receipts](../receipts.md), so the player needs no scheduler.

**Tests.** `CreditTest.LastReportOfAnExitSurvivesTheLossOfADatagram` and `PlayerThatExitsWithoutASchedulerLosesNothing`.
