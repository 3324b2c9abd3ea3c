# With a full stream index, origins stalled every 75 s and needed 8 to 17 s to restart.

Status: fixed. Area: Origin.

**Found by** two testers, with 160 tracks of about 1,000 spans.

**Cause.** `RecordChain::add_record` counted all holes again, so recovery was quadratic. Each expired segment scanned all 160,000 records, and its own were
written again at once. A segment without chunks counted as expired, so an origin without input rewrote the whole index each second.

**Fix.** The hole count follows from the record's two neighbors. `IndexLog` knows the records of each segment, and moves at most 256 in a write. A segment
that has only records, at least half of them current, stays. A lone origin with 1,020 spans for each of 160 tracks now publishes 0.9 s after its start.

**Tests.** `FullIndexTest`, and `RecordChainTest.FindsTheNewestHoleAfterInsertionsInAnyOrder`.
