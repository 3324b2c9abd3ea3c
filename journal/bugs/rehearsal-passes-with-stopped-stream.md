# `rehearse` passed although the stream stopped or viewers were evicted

Status: fixed. Area: Operation.

**Found by** a model tester. It printed PASSED after the stream had stopped for 24 of 40 s, and after edges had ended half of the
sessions. A host with `--record` exited with 0 although it was too slow for a valid run.

**Cause.** The verdict used only the promises that players can check. A stream that stops and resumes leaves no gap in the sequence
numbers, so no chunk is due and none is late. `admission` was omitted as unmeasurable, although a player does see its eviction.
`--record` created no report at all.

**Fix.** One eviction fails the run, and so do three whole seconds in which a host's admitted viewers got no chunk. A host with
`--record` judges its own viewers. A CMAF source can pause for longer between segments, so its pause counts only if the servers
showed a critical problem during the run.

**Tests.** `RehearsalReportTest.FailsIfTheStreamStopsWithoutASkip`, `FailsIfAViewerIsEvicted`,
`PauseOfACmafStreamFailsOnlyIfTheServersReportAProblem` and `JudgesOneOfSeveralHostsByItsOwnViewers`. `test_records_of_two_hosts_merge`
expected 0 from each host whatever its run was like. It now expects the exit status of the merged report.
