# An isolated leader without input stayed active, and origins that could not commit stayed ready.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 5, `isolated_leader_stays_active.py`. Two origins reported `origin_active 1`, and
`status` said that the stream had stopped. The same tester saw a standby with a full disk answer `/readyz` with 200.

**Cause.** A leader resigned only when a chunk timed out, which needs input. Readiness meant only that the recovery had
ended.

**Fix.** A leader counts as active only while another origin answers it, which ends before the others' timeout of 0.5 s
does. It resigns after 1 s, as it does with input. One of three origins is ready only with a peer and a working disk.
`status` needed no change.

**Cost.** A leader without input that is cut off for over a second needs etcd to become active again.

**Tests.** `PublishedChainTest.IsolatedLeaderAndItsEdgeCountAsLost` and `StandbyWithAFullDiskIsNotReady`. The script
passes.
