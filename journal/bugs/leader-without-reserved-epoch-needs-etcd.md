# While etcd is down, the stream stays stopped after a fault if the leader has no reserved epoch left.

Status: open. Area: Origin.

**Found by** a model tester, who dropped large packets between the origins for 50 s while etcd was down.

**Cause.** Statuses pass, so the leader resumes and resigns every 4 s, and uses its seven
[reserved epochs](leader-pause-without-etcd-stops-stream.md) in 31 s. A leader that was elected
[within 8 s of its predecessor](reserved-epochs-outrun-the-clock.md) has none.

**Attempt.** None was built. A backoff would cover longer faults, but delay the resumption by as long as the fault lasted.
More reserved epochs would be further ahead of the clock.

**Test.** `ReservedEpochTest.OpenBugLeaderResumesWithoutEtcdAfterALongReplicationFault` is expected to fail.
