# After an outage of all edges, the stream limit can stop the earlier stream.

Status: open. Area: Access.

**Found by** a model tester: both edges paused for 32 s, 2 s after each of 10 accounts had started a second stream, and 5 earlier
streams were stopped. 93ab6606 has it too.

**Cause.** By reading: `PlayerLease::accept_lease` resets the admission time at a readmission, so `PlayerUpdate::session_age`
restarts. `StreamCounter` forgets a stream after 30 s, and then ranks the streams by their readmissions.

**Fix.** Not attempted. `EdgeClient` should count `session_age` from the session's first admission. The other callers of
`get_admission_time` need the latest one.

**Test.** `StreamLimitFaultTest.OpenBugEarlierStreamContinuesAfterAnOutageOfAllEdges`, an expected failure.
