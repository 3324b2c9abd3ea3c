# A rendition switch could omit 0.3 s of a further language.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. With two languages at 128 and 48 kbit/s in PES packets of 3 kB, 4 of 26 switches lost 10 to 15 frames.

**Cause.** The audio that the previous rendition has not sent travels in the preamble, and exceeded its 8,192 bytes.

**Fix.** A preamble can fill its chunk, about 26 kB by default. The first guess was that released players reject a longer
one, but they apply that limit only to packed chunks. So the origin does not pack such a chunk.

The tester's script then still lost 3 frames once: the origin assumed that a rendition lags no more than at earlier keyframes.
It now adds one PES packet of each rendition, unless they are interleaved alike.

**Cost.** Such a ladder sends up to 18 kB more at a keyframe, which the planning rate includes. Audio beyond one chunk is still
omitted; three such languages fit.

**Test.** `test_switch_keeps_every_frame_of_several_batched_languages`, `AudioOverlapTest.CoversALagThatExceedsTheEarlierOnes` and
`PackingTest.LeavesOnlyTheChunkWithALongPreambleUnpacked`.
