# The retry of an initialization segment got status 200, but was never written.

Status: fixed. Area: CMAF.

**Found by** a tester and a code review. After a full disk and a restart, viewers got the previous run's initialization segments.

**Cause.** The store updated its memory before the write, and skipped the write of equal content. It also synced twice under the mutex of all uploads.

**Fix.** `HeaderDirectory` records what is on disk, and writes the difference on a thread of its own. Only a header's response waits for it. A failed
write is repeated each second, because FFmpeg repeats no upload. An outdated file is removed first, which works on a full disk.

**Tests.** `UploadStoreTest.FailedWriteIsRepeated`.
