# While etcd is down, the stream stays stopped after a fault if the leader has no reserved epoch left.

Status: fixed. Area: Origin.

**Found by** a model tester, who dropped large packets between the origins for 50 s while etcd was down.

**Cause.** Statuses pass, so the leader resumes and resigns every 4 s, and uses its seven
[reserved epochs](leader-pause-without-etcd-stops-stream.md) in 31 s. A leader that was elected
[within 8 s of its predecessor](reserved-epochs-outrun-the-clock.md) has none.

**Attempt.** A backoff that doubles from 2 s between resumptions was built and rejected. After faults of 10, 20, 40 and 80 s, the
stream resumed 7, 14, 26 and 51 s later, and after one of 300 s it did not resume. It thus prolongs the shorter faults, and does nothing for a
leader without a reservation. More reserved epochs would be further ahead of the clock, and an epoch that etcd has not recorded
could [have two leaders](rollback-wins-reserved-epoch.md).

**Fix.** The origins [elect by votes](../election-without-etcd.md) while etcd is down.

**Test.** `EpochVotesTest.LeaderResumesAfterALongReplicationFault`, and the other tests of that suite.
