# On a disk of 75 s, late input stopped the stream a second time.

Status: fixed. Area: Origin.

**Found by** a model tester, with a lone origin and an input that was delayed for 50 s. 43 s after its return the disk was full, and nothing was published for 20 s.
Three origins with 110 s of disk each did the same, 57 s after a partition of 60 s.

**Cause.** Late input adds up to 60 s to the log. It shared its segments with the live chunks that were written at the same time, and those must stay for 60 s.

**Fix.** Late chunks have [their own segments](../origin-segment-series.md). A full disk removes one once the stream time after it proves that its input is 63 s old.

**Tests.** `LateInputDiskTest.LateInputFitsIntoTheSpaceOfThePublishedChunks`. The tester's script passes.
