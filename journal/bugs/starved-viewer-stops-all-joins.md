# One starved viewer, or one slow edge, stopped the joins of a half-empty cluster

Status: fixed. Area: Delivery.

**Found by** a code review (K5), and reproduced in the simulator on 16 sites at half of their capacity.

**Causes.** A viewer that was starved in a short fault and then switched off kept its debt for the hold duration. All edges
admitted nobody for those 19 s. In another run, seven edges lost half of their rate, nobody skipped, and the joins never
resumed. We suspected a debt again. But each chunk's burst delayed some report by 40 ms, one such report counted as a lasting
saturation, and silent leavers counted as skipping.

**Fix.** A starved player stops the other edges only if less than 10% of the cluster's capacity is uncommitted. Otherwise their
deficit shares keep what it is owed. Only four consecutive delayed reports of one neighbor count as a lasting saturation.

The joins now resume 10 to 14 s earlier in the first case. In the second, all 180 viewers are admitted instead of 117.

**What remains.** A lowered player that its edge cannot restore still stops all edges. So does an edge that is really saturated
while over 1% of the players skip or are silent, which makes the second case wait for up to 9 s. The promises
`join_overtook_lowered_player` and `admitted_during_overload` require both.

**Tests.** `CountryTest.StarvedPlayerStopsOtherEdgesOnlyIfTheClusterIsNearlyFull` and
`HeadroomExchangeTest.ImpairedPlayersStopJoinsOnlyWithConsecutiveDelayedReports`.
