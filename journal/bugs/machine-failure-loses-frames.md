# The failure of the first origin's machine cost viewers up to 28 frames.

Status: fixed. Area: Origin.

**Found by** a model tester, with `machine_failure_loses_frames.py`: 7 of 8 failovers at a round trip of 20 ms.

**Cause.** Every origin asked the first member of etcd first, which is on that machine, and waited 300 ms for it. The failover then exceeded the backlog budget.

**Fix.** A campaign [asks all members at once](../etcd-attempts.md).

**Test.** `EtcdElectionTest.FrozenMembersDoNotDelayAnother`. The script passes: 0 of 4 failovers omit a frame.
