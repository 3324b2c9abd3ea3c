# One unreadable log segment prevented every start of the origin.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 9, `unreadable_log_block_prevents_start.py`.

**Cause.** Recovery threw at the first failed read.

**Fix.** A segment is read in blocks of 4 KiB. A block that fails with `EIO`, `EBADMSG` or `EUCLEAN` reads as zeros,
which recovery skips and counts, and the error is logged. Other errors, such as a wrong permission, still prevent the
start. A segment without records used to be deleted at once, which would turn a transient error into a loss. An
unreadable one now stays until a later segment expires.

**Tests.** `FileStorageTest.ReadsTheRestOfASegmentWithABadSector` and `ChunkLogTest.KeepsASegmentThatItCouldNotRead`. The
script passes.
