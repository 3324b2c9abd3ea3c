# A `$Number$` source whose initialization segment was newer than its segments was never carried.

Status: fixed. Area: CMAF.

**Found by** a tester. The source serves prepared files, and `Last-Modified` of the initialization segment is 1 s after that of the segments, as after
shaka-packager or `cp`. The gateway got no segment, and the origin logged only "stalled". Release 0.4.0 does not have this bug; it
came with [the rules of evidence](../cmaf-source-evidence.md).

**Cause.** `ProvenanceCheck::is_outdated` took each unlisted file that is older than the initialization segment for a previous run's.

**Fix.** If a representation has had no segment, and an outdated one is overdue by its duration and 2 s, the origin requests another one that is over 8 s away in media time. A live run wrote
the two that far apart. If they were written at least four times as fast, the files are prepared, and their times no longer count.

| Option | Verdict |
|---|---|
| A tolerance | It admits the last seconds of a previous run, and a long packaging job exceeds any tolerance |
| A timeout | It relays the previous run's files of a packager that hangs after its start |
| Probe only a later segment | A server that simulates a live stream refuses it. It is used only in a period's first seconds |
| **Compare the times of two segments** | Chosen |

**Cost.** Such a representation starts up to two segments and 2 s late, in each period. If a previous run was itself faster than real time, and the new one hangs before its first segment, the old files are relayed.

**Tests.** `DatedSourceTest.PreparedSegmentsMayBeOlderThanTheirInitializationSegment`, `PackagerThatHangsAfterItsStartDoesNotReviveTheOldFiles`, and
`test_segments_may_be_older_than_their_initialization_segment`.
