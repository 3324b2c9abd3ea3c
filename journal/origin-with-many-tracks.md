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

## With a full index

Three origins, one edge and four viewers ran on eight cores of a busy machine, with 160 tracks of over 1,000 spans and 145 Mbit/s. The state was on a tmpfs.

| Measurement | Result |
|---|---|
| First chunk after a partition of 60 s | 1.0 and 1.2 s, with one election |
| The same with half a core for each main thread | 1.6 s, and then [30 elections in two minutes](bugs/failed-terms-slow-the-next-term.md). Not repeated after that fix |
| 20 minutes, after the restarts below | No skip and no election. From the first minute on, the origins stayed at 2.7, 2.8 and about 4 GB. The edge grew from 224 to 267 MB, 11 MB of that in the last 12 minutes |
| An earlier such run | No skip for 15 minutes. Other tests then took its cores, which caused two elections and one skip for three viewers |
| Restart of an origin with a log of 1.3 GB | It answers after 1.3 and 1.4 s, and is ready after 2.1 and 2.3 s |
| Restart of the edge | It answers after 0.3 s, and nobody skips. It is ready after 4.3 s, of which 3 s are its warm-up |

Recovery of that log took 4.2 s, much of it in page faults and reads of 4 KiB. Six threads now read and parse whole segments, and the role's thread only inserts the results.
**Cost.** A restarted origin keeps about 1.1 GB more memory, probably in those threads' arenas. `malloc_trim` was not tried.

The testers' four scripts for a full index no longer complete. Three rely on controls that 0.4.0 accepted with an incomplete operator file. The fourth timed out after 1,000 s of its 14,400
match commands, each of which now waits for its commit. These runs filled the index with 1,060 such commands for one stream of 160 renditions.
