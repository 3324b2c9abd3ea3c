# After 256 further initialization segments, the live stream's own were deleted.

Status: fixed. Area: CMAF.

**Found by** a tester, with a new name for each advertisement.

**Cause.** The store evicted the oldest upload.

**Fix.** It evicts none that the reader has requested in the last 60 s. Evicting the least recently read one was not enough: the reader reloads each
second, and 256 uploads can arrive in less.

**Tests.** `UploadStoreTest.FurtherHeadersEvictNoneThatIsInUse`.
