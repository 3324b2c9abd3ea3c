# While etcd is down, a pause of the leader of 2 s stops the stream until etcd returns.

Status: open. Area: Origin.

**Found by** a model tester. It needs both faults.

**Cause.** The leader resigns because its last chunk has expired, and a new epoch needs etcd.

**Attempt.** None was built. A sealed chunk cannot be taken out of its epoch, so continuing would publish it after its deadline. `TrackLog` also
relies on that resignation to tell which chunks were published. The manual says that no origin becomes active without etcd.

**Test.** `OpenOriginBugTest.LeaderContinuesAfterAPauseWhileEtcdIsDown`, which is expected to fail.
