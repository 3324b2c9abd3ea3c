# A viewer whose line becomes policed can skip for up to about 3 s before it is lowered

Status: fixed. Area: Ingest and players.

**Found by** a model tester, in the setup of [policed-viewer-keeps-skipping](policed-viewer-keeps-skipping.md). Of 48 players, 8 skipped
9 to 25 chunks.

**Cause.** A policer builds no queue, so the evidence is a lost packet train. An edge refuses the trains of a player that has used up its
repairs, and a refused train counts only once playback has passed the playout deadline.

**Attempt.** None beyond that entry's fix, which ended skips of over 30 s. Counting a refused train at once
[lowers viewers whose lines suffice](link-estimator-lowers-wrongly.md).

**Fix.** The player requested all its missing chunks at once, and the policer dropped stripes of each. [The window of narrow lines](../request-budget.md#towards-one-owner-of-the-downlink)
now applies to it. A policer far below the rendition still costs about five chunks. The paragraphs after the next describe the tests before that fix.

**Test.** `PolicedLineTest`.

`PolicerLowersOnceAlthoughItBuildsNoQueue` also expected no skip under a policer of 3 Mbps, and passed by its timing alone. Over 40
start times, 37 ms apart, the viewer skipped in 33 runs before [receipts](../receipts.md) changed the sizes of some messages, and in 35
after, when the test's own start time was among them. That expectation is now `PolicerAboveTheNextRenditionCausesNoSkip`, over ten start times.

Both tests limit each run to 8 skips, allow none in the last 5 of its 12 s, and allow no omitted or repeated frame without a skip. The
limit is the worst of the ten runs at `11c19e83`: 0, 0, 1, 0, 6, 7, 8, 3, 1 and 2. At `a69415ce`, with other message sizes, the worst was 5.
Of 30 further start times there, the worst was 6, and one run had its only skip in the last 5 s.
