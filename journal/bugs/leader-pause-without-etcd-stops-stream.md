# While etcd is down, a pause of the leader of 2 s stops the stream until etcd returns.

Status: fixed. Area: Origin.

**Found by** a model tester. It needs both faults.

**Cause.** The leader resigns because its last chunk has expired, and a new epoch needs etcd.

**Fix.** Each election proposes at least the known epoch plus 8, so its winner owns seven more epochs. If a later campaign fails with an
error, and the process has seen no newer epoch, it becomes a candidate in the next of them. It still needs another origin's vote, so this is
the same as an election whose result arrives late. Earlier releases may propose those epochs, so both other origins must have reported
`omits_reserved_epochs`.

Continuing the old epoch would publish a chunk after its deadline, and `TrackLog` relies on the resignation.

**Cost and limit.** Elections that were under 8 s apart put the epoch [ahead of the wall clock](reserved-epochs-outrun-the-clock.md), and now
reserve none. The eighth resignation since the last election, or a restart of the leader, still needs etcd.

**Tests.** `ReservedEpochTest`.
