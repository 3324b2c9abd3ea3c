# A stream that had ended kept the other streams' chunks on the disk, and then lost its own.

Status: fixed. Area: Origin.

**Found by** a model tester: with two streams on a disk of 75 s, `fetch` had 46 s of the ended one.

**Cause.** A stopped track's chunks do not expire, and a segment is removed only as a whole. Each ended stream kept 75 s of all the others, so 32 streams could take 16 times the documented space.

**Fix.** The origin copies the remaining chunks of such a segment into [a second series](../origin-segment-series.md), and then removes it.

**Tests.** `StoppedTrackDiskTest`. The tester's script passes.
