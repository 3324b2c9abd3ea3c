# During a freeze, a restarted edge overlooked a restarted player behind a returning one

Status: fixed. Area: Delivery.

**Found by** a model tester, as a regression of [edge-restart-shuffles-queue](edge-restart-shuffles-queue.md). A viewer started a player
for another stream just before the edge restarted, and then stopped the first. The new player still waited 25 s later.

**Cause.** `JoinQueue::find_first_admissible` searched for the first restart with the default `QueuePosition::start_time`, which is the
maximum. It so omitted the players that had started before the edge.

**Fix.** The search key has the minimum `start_time`.

**Test.** `AccountTest.RestartFromBeforeTheEdgePassesARejoinWhileJoinsAreFrozen`.
