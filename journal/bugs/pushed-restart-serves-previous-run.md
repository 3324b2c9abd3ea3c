# After a pushing packager's restart, viewers got the previous run's segments.

Status: fixed. Area: CMAF.

**Found by** a tester, with FFmpeg and `-window_size 3`: 2 to 5 segments had status 200 and the old bytes, and `fetch` had up to 14.

**Cause.** The store removed a run only when one of its names recurred. The first names had been deleted or had expired, and the reader requested
the first remaining one before its new upload began.

**Fix.** The store starts a new run on any of [four facts](../cmaf-push-ingest.md#where-a-run-begins), and removes all uploads before that run's
initialization segments. The rule with a skew of 1 s between tracks is deleted. It also dropped other tracks' unread segments after a mere reconnection.
The first version compared `availabilityStartTime` exactly. A tester's packager, which varied it by 1 ms, lost half of its uploads, so the store now has the reader's tolerance.

**Tests.** `UploadStoreTest.NewAvailabilityStartTimeRemovesOnlyThePreviousRun` and the three after it, `ReconnectionKeepsTheSegmentsOfOtherTracks`.
`RecurringNameWithOtherBytesRemovesThePreviousRun` replaces a test that expected the removal before the first byte of the recurring upload.
