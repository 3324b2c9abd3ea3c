# A restarted origin deleted initialization segments that had got status 200.

Status: fixed. Area: CMAF.

**Found by** a tester, who restarted the origin between a packager's initialization segments and its first MPD. The stream never resumed.

**Cause.** A new `availabilityStartTime` removed every header from disk as the previous run's.

**Fix.** `run.state` lists the checksums of the headers that a manifest has followed. Only those belong to the stored run.

**Tests.** `UploadStoreTest.RestartKeepsTheHeadersOfARunWithoutAnMpdSoFar`.
