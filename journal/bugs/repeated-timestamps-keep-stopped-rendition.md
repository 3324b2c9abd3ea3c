# After an encoder restart, viewers stayed on a stopped rendition for up to 32 keyframes.

Status: fixed. Area: Delivery.

**Found by** a model tester: clients 8, `restarted_ladder_keeps_stopped_rendition.py`. Nothing played for 24.3 s.

**Cause.** A switch point's id is its PTS, and FFmpeg starts each run at the same one. The edge took every new keyframe
for a moment that the stopped track had already had. The same mistake in `find_common_point` paired keyframes of
different runs, or of different passes of a looped file.

**Fix.** Two keyframes are the same moment only if they also reached the origin at about the same time, and the nearest
one wins. The limit is 0.75 playout deadlines for a common keyframe. It is three times that for a successor, so that an
encoder which lags by more than the permitted 1 s still repeats nothing.

**Cost.** An encoder that restarts within 4.5 s of its previous start still looks like a lagging one, for as many
keyframes as that run had.

**Tests.** `StrandedViewerTest.LeavesARenditionThatAnEncoderWithRepeatedTimestampsReplaces` and
`SwitchPointsTest.KeyframeOfARestartedEncoderIsNotThatOfItsEarlierRun`. In the script, playback resumes after 0.5 s. The
looped file was not rerun.
