# A restarted packager served the video from between two matches.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A packager that started within 20 s after `start-match` listed about 9 s of the break.

**Cause.** A packager replays 20 s of the origin's log, and knew only whether the match is ended now.

**Fix.** It discards the chunks from before the time of `start-match`. That time is on the operator's clock, which can be
10 s behind, so it does not suffice. The origin skips a key id at each change of match, and a track starts empty again at
such a chunk within those 10 s. Such a chunk also waits for controls that are newer than itself, so a packager that catches
up cannot serve the video after `end-match`. The cost is one poll of an origin, about 250 ms, at each change of match.

**Test.** `LadderServiceTest.ARestartedPackagerServesNothingFromBeforeTheStart` and
`ChunkSequencerTest.AChunkThatCanChangeTheMatchWaitsForNewerControls`.
