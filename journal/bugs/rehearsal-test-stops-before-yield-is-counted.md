# The test of a rehearsal on a full cluster sent SIGINT before the yield was counted.

Status: fixed. Area: Tests.

**Found by** a full `make test` on a loaded machine: `players.yielded` was 0.

**Cause.** A race in the test. A rehearsal's player counts as yielded once an edge answers its next join, but the edge admits the real viewer as soon as
that player leaves. The test sent SIGINT at the real viewer's first chunk. Plain load did not reproduce it (52 runs), and neither did pauses of the edge
or the origin. With the rehearsal process paused for 250 ms of every 270 ms, 2 of 16 runs counted no yield. The logs of the first failure were lost.

**Fix.** The test also waits for a progress line with fewer admitted players. Its assertions are unchanged. With the same pauses, 16 of 16 runs count a yield.
A report still omits a yield whose next join is unanswered when the rehearsal stops.

**Test.** `test_players_yield_to_a_real_viewer_on_a_full_cluster`.
