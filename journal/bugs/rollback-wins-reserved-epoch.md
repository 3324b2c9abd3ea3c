# After a rollback within 7 s of an election, two leaders could use one epoch.

Status: fixed. Area: Origin.

**Found by** a code review of [reserved-epochs-outrun-the-clock](reserved-epochs-outrun-the-clock.md). With real processes, the
leader was frozen just after its election, and an origin of 93ab6606 won the fifth of its reserved epochs.

**Cause.** etcd held only the first epoch of a reservation, so the clock alone kept earlier releases out of the others.

**Fix.** The value in etcd now starts with the last reserved epoch, which is all that earlier releases read. They can only win a higher
one, whatever their clocks show. This release reads the current epoch from a third field. In the same run, 93ab6606 now wins the
first epoch after the reservation. If etcd also loses its data, the clock is the only guard, as in every release.

Waiting for the clock before using a reserved epoch is not enough: the earlier release may have won it while the owner was frozen.

**Cost.** An earlier release that starts beside a leader with reserved epochs fences it. A rolling rollback therefore has up to two
failovers of 0.5 s. The longest interval between played chunks rose from 0.36 to 0.88 s, without a skip. No epochs are reserved
while an earlier release is serving, so its failovers take no longer.

**Tests.** `EtcdElectionTest.EarlierReleasesReadTheLastReservedEpoch` and `ReservedEpochTest.LeaderUsesOnlyEpochsThatEtcdHasRecorded`.
