# `fetch` exited with 0 although chunks were missing from the minute.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 4, `fetch_succeeds_with_missing_chunks.py`, with a damaged log, and with a stale
standby beside an empty one. A code review had noted K3: a just-restarted origin answered without the newest published
chunk.

**Cause.** The reader took the origin's list of stored chunks for the stream.

**Fix.** The origin names the end of the chain and the age of that knowledge. The reader waits for an end that is newer
than its own start, and follows the predecessors from there. The chain must cover 60 s, or reach the stream's start or
the chunks that had expired. Otherwise the reader waits 5 s for the origin to copy the rest, and then fails and names
the hole. `--allow-incomplete` writes what there is, with the same message.

The chain cannot show one loss. If an empty origin and a stale one elect a leader while the third is down, and no edge
remembers the stream, the new epoch names too early a predecessor. Refusing that vote would be safe, but would stop the
match until the third origin returns, although a majority runs. Instead, the empty origin reports its log as unverified,
and both refuse `fetch` until the third answers or that epoch has expired. When the third returns, its publication
records extend the old epoch, and `fetch` includes those chunks. The flag is not stored, so a restart of both
origins in that interval clears it, and a disk that is restored from an old image never sets it.

**Cost.** `fetch` takes one more poll, 0.1 s. After a lone origin has lost its disk, it needs `--allow-incomplete` for a
minute.

**Tests.** `LoneOriginChainTest.CopyFailsOnAHoleInTheLastMinuteOnly` and
`PublishedChainTest.CopyFailsUntilTheOnlyHolderOfPublishedChunksReturns`. The script passes with both faults.
