# A failover lost input if the standby received it over 1 s before the leader.

Status: fixed. Area: Origin.

**Found by** a model tester. With a skew of 1.3 s, each SIGTERM of the late leader lost 34 to 38 frames. No published chunk was lost.

**Cause.** The new leader's unpublished input was older than the backlog budget, so `InputHistory::continue_chain` treated it as
a stall, and continued at a keyframe.

**Fix.** The new leader measures the skew at the chain's last chunk, and delays its own input by up to that much
(`InputDelayLine`). The delay decreases by 20 ms per second, half of what the reserve can drain. A replay without it would exceed
the backlog that the cluster can absorb. With real processes and that skew, a viewer had 763 of 800 frames before, and has all of them
now, after SIGTERM and after SIGKILL.

A first version delayed by all but 100 ms of the skew, which added latency where a replay suffices. Only the age beyond 0.5 s is delayed now.

**Cost and limit.** Each origin keeps 6 s of input instead of 2 s, which is 3 MB for each 4 Mbit/s, and covers a skew of 4 s. A
leader that is later still loses input at a failover, but is already beyond the promised delay. Viewers keep a part of the previous
leader's delay for 50 times the skew.

**Tests.** `InputHistoryTest.StandbyWithMuchEarlierInputOmitsNothing` and `KilledLeaderWithLaterInputLosesNoInput`.
