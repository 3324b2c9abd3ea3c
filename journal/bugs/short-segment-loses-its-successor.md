# A short segment lost the next one, or looked like an outage.

Status: fixed. Area: CMAF.

**Found by** a tester, with a splice in a `SegmentTimeline`.

**Cause.** The follower continued at the predicted end of an unlisted segment. The heartbeat and the stall report took the last segment's
duration for the next one's.

**Fix.** The successor comes from the timeline's own entry, and the timeouts from its longest segment.

**Tests.** `ListedSourceTest.ShortSegmentLosesNoOther`.
