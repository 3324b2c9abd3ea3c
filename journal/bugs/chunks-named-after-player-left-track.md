# A player gave only a gap notice for chunks that edges named after it had left their track.

Status: fixed. Area: Delivery.

**Found by** the simulator: `skip_not_logged` in 3 of 1,500 schedules.

**Cause.** An origin fails just before a rendition stops. Its successor publishes the inherited chunks only with its own first
chunk of that track, when the viewers have already switched.

**Fix.** The leader already reports the end of its chain. An edge now ends its offer of another rendition after that chunk.

**Cost.** The new rendition can start as late as its first chunk's deadline, because the player first requests the inherited chunks.

**Checker.** If the track never resumes, those chunks are in `fetch` but were never sent. The checker now counts one as published
if an offer names it and an audit returns it. Either alone still breaks `skip_logged_for_unpublished_chunk`.

**Test.** `StrandedViewerTest.LogsTheChunksOfAStoppedRenditionThatOnlyTheNewOriginHas`, and `scenarios/random/random-9801895.toml`.
