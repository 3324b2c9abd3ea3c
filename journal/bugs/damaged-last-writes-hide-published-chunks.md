# If a crash also damages the last two writes, played chunks count as unpublished.

Status: open. Area: Origin.

**Found by** a code review: K3, the remainder of [an earlier bug](stale-edge-abandons-played-chunks.md). It also needs that no edge remembers the chunks. `fetch` then omits them.

**Proof that no rule of recovery can prevent it.** Take a log with a hole, later chunks, and no publication record beyond the hole. A crash that tore the last write leaves it, and nothing after the hole
was published. Damage after a completed sync leaves the same bytes, and all of it was published. `fetch` must omit those chunks in the first case and include them in the second.

**More writes only move the limit.** A synced record before each publication would double the syncs on the path of every chunk, and damage to that record and its chunk gives the same two cases.
The damaged chunk itself has no copy on a lone origin. Three origins have one, and `fetch --include-abandoned` copies the intact chunks.

**Two further ideas fail too.** A record without a sync after each publication is lost in the same power cut. Counting all chunks after a hole as published makes each torn write, which is the ordinary
result of a power cut, a lost chunk: `fetch` would fail, and players would log skips for chunks that never existed for any edge.

**Test.** `LostEvidenceTest.OpenBugPublishedChunkAfterADamagedWriteStaysInTheChain`.
