# If the active origin restarts during an outage of etcd and wins the next election, `fetch` lacks input that both standbys have.

Status: fixed. Area: Origin.

**Found by** a model tester. Three origins got uploads of 2 s, etcd was paused for 10 s, and the leader was killed and restarted at once. In the three runs of six in which it won the election,
`fetch` exited with 0 and lacked the segment that it had been pacing at its crash. It lacked none if a standby won.

**Cause.** An origin that has yet to join the input campaigns 200 ms after the others. While etcd is silent all campaigns are pending or failing, so that order is lost. Only a leader stores late input.

The order was also lost without a race: after a failed campaign every origin had `has_failed_recently`, which was the restarted origin's only handicap.

**Fix.** A status says whether the origin `lacks_old_input`, which holds from its start until it has followed an active leader. Such an origin campaigns 1 s after a standby with older input,
and declines the first epoch that it wins beside one. The standby can also [win without etcd](../election-without-etcd.md). If the standby cannot be elected at all, the restarted origin leads after about 3 s,
and that input is not stored.

**Test.** `EpochVotesTest.RestartedOriginLeavesALateElectionToAStandbyWithOlderInput` and `LeaderWithoutAWaiverIsReplacedOnlyWhenItVotes`.
