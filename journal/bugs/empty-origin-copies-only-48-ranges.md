# An origin with an empty disk counted as caught up after copying only the newest 48 ranges.

Status: fixed. Area: Origin.

**Found by** a model tester, first as a lead, and then with `replaced_origin_misses_older_epochs.py`, which now passes.

**Cause.** A status lists at most 48 ranges, and only readers paged through the rest.

**Fix.** Origins page too, and have caught up only after a complete pass. A status is also the acknowledgement, so each
page starts with the newest 24 ranges. Following missing predecessors would need no paging, but a chunk that no origin
has would then block the recovery for good.

**Test.** `PublishedChainTest.OriginWithAnEmptyDiskCopiesMoreRangesThanOneStatusLists`.
