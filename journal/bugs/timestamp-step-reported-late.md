# After a timestamp step inside a GOP, the library reported it a GOP late

Status: fixed. Area: Ingest and players.

A model tester found it (clients 17, `discontinuity_reported_late.py`): 40 frames with the new timestamps preceded the
callback.

The origin marks such a step at the next keyframe. Marking it at once would make ladders and browsers drop the rest of
the GOP, which decodes well. So the library finds the step itself. It holds the first deviating frame until the next one
shows whether it was a single wrong timestamp, and ignores the origin's later mark if the timestamps continue there. In
a ladder that mark is still reported, because the splicer omits a frame at it. Only the video's timestamps are examined.

`DecoderFeedTest.ReportsATimestampStepOnceBeforeItsFirstFrameAndNoSingleWrongTimestamp` shows it. The script passes,
with 0 frames before the callback.
