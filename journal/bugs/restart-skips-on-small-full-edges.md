# On full edges of a few streams, a restarted player can skip chunks in its first seconds.

Status: open. Area: Delivery.

**Found by** the simulator, during [the fix of the overcommitment](restarts-overcommit-full-cluster.md). On 16 full sites of 6 Mbit/s
with a stream of 1 Mbit/s, 7 of 360 restarts skipped one or two chunks. No other player skipped.

**Cause.** The held bandwidth is free at another edge. The player starts playback at once, needs up to a second to find direct
stripes, and does not get the chunks of that time from its full edges before their deadline.

**Attempt.** Splitting the direct stripes so that each edge kept room for repairs left 6 of 360. Untried: fog nodes that hold a
leaver's slots for its account, and an edge that names no start until the player has sources.

**Test.** `OpenBugRestartedPlayerSkipsNothingOnSmallFullEdges` is expected to fail. It restarts five players at a time on edges of 2 Mbit/s
with a stream of 0.5 Mbit/s, until one skips. That happened in 7 of 56 rounds.
