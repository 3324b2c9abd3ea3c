# If the active origin restarts during an outage of etcd and wins the next election, `fetch` lacks input that both standbys have.

Status: open. Area: Origin.

**Found by** a model tester. Three origins got uploads of 2 s, etcd was paused for 10 s, and the leader was killed and restarted at once. In the three runs of six in which it won the election,
`fetch` exited with 0 and lacked the segment that it had been pacing at its crash. It lacked none if a standby won.

**Cause.** An origin that has yet to join the input campaigns 200 ms after the others. While etcd is silent all campaigns are pending or failing, so that order is lost. Only a leader stores late input.

**Why it stays.** No fix was attempted. The restarted origin could abstain while a standby has older input, but the stream would stay stopped if only that origin reaches etcd.
A standby that sends its unpublished input to the leader would need a new message.

**Test.** None.
