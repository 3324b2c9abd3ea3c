# In a ladder, the backup's audio did not start before its first keyframe.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. 1.6 s of published audio were missing from the MPEG-TS output.

**Cause.** `RenditionSplicer` discarded all packets between a discontinuity and the next keyframe.

**Fix.** It discards only the video. HLS and the page still resume at the keyframe, because a period must start with one.

**Test.** `DecoderFeedTest.ALadderContinuesItsAudioBetweenADiscontinuityAndTheNextKeyframe`.
