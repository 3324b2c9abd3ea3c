# Origins with many tracks

**Problem.** With the documented 160 tracks and 145 Mbit/s, three origins [never recovered](bugs/origins-never-recover-from-partition.md) from a
partition of 30 s. The runs below have real processes on seven cores of a busy machine, and one run for each row.

| Build | After a partition of 60 s, or of 30 s (†) |
|---|---|
| 0.4.0 † | 58 elections in 130 s, and 2 of 572 chunks played |
| 1. Search only the runs near the chain's media time. 2. Share the bytes of late input. 3. Start one stream in each step. 4. Store late input at 200 Mbit/s in all | 7 elections in 20 s, and no chunk played |
| Also 5 to 8 below † | One election, and every chunk played |
| The same | One election, under 1 s after the partition, and every chunk played for 55 s. Then the test's disk [was full](bugs/late-input-fills-the-disk.md) |

**The wrong guess** was that the start of a term was the whole cause, as its profile suggested. After 1 to 4 the start was cheap, but each main thread was
still saturated. It had been 70% busy without any fault, and late input doubled the number of tracks with chunks:

| Share of the main threads | Work | Change |
|---|---|---|
| 25% | Each event compared all tracks with both peers' logs, and failed terms added abandoned ranges | 5. Replication and publication visit only the tracks with a new status, chunk, record or write |
| 19% | 12,800 polls a second: 320 tracks, two peers, every 50 ms | 6. A tick polls 48 tracks in turn. Changes are announced anyway, so a poll only replaces a lost message |
| 10%, within the previous row | Each status sorted all track ids | 7. A cursor lists the next ones |
| About 7% | Each stripe searched all tracks for its session id | 8. A lookup |

The gains of 5 to 8 were not measured one by one.

| Rejected | Reason |
|---|---|
| Filling gaps on another thread | The role has no threads, so that the simulator can run it |
| Running the replication at most every 10 ms | `has_caught_up` could be stale when a peer first answers, and a recovering origin would vote too early |
| Dividing the 200 Mbit/s by the declared rates | Built first. A tester's only track with late input then needed 14 s for 20 s of it. The tracks now share one token bucket |
| Pausing late storage while commits are slow | With a slow disk it would never store anything |

**Costs.** If over 25 Mbit/s of tracks have late input, it takes longer to store: a minute of it takes 44 s at 145 Mbit/s, where it was meant to take 8 s. With over 48 tracks,
a lost announcement or a match control waits up to 350 ms for its track's poll. The search is exact only if the bytes are unique within 1 s of media time, and no longer in the whole history.
