# After its edge has paused for 1 s, a distant player fetches more repairs than it has missed.

Status: open. Area: Ingest and players.

**Found by** a code review: the test's limit had been raised from 360 repairs to 1,080.

**Cause.** At an RTT of 410 ms, a chunk is due about 1.3 s after its origin time. While the edge drains its backlog,
`DeadlineGuard` therefore asks a second edge for each chunk, although the first delivers them in time.

**Fix.** None. Relying on the backlog is a prediction, and would break `no_second_edge_asked` whenever it is wrong.

**Test.** `EdgeChoiceTest.DistantPlayerDoesNotDuplicateTheBacklogOfItsDirectStripes` expects the limit of 360 to fail, and
still enforces 1,080.
