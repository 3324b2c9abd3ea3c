# A `$Number$` source whose initialization segment is newer than its segments is never carried.

Status: open. Area: CMAF.

**Found by** a tester. The source serves prepared files, and `Last-Modified` of the initialization segment is 1 s after that of the segments, as after
shaka-packager or `cp`. The gateway gets no segment, and the origin logs only "stalled". Equal times work. Release 0.4.0 does not have this bug; it
came with [the rules of evidence](../cmaf-source-evidence.md).

**Cause.** `ProvenanceCheck::is_outdated` takes an unlisted file that is older than the initialization segment for a previous run's, without a
tolerance or a timeout.

**Suggested fix,** not attempted. Add a tolerance, and name this cause in the log. A timeout alone would relay the previous run's files of a packager
that hangs after its start.

**Test.** `test_segments_may_be_older_than_their_initialization_segment` is expected to fail.
