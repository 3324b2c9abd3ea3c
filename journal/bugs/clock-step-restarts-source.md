# A backward step of the packager's clock restarts the source.

Status: fixed. Area: CMAF.

**Found by** a tester. The MPD's `publishTime` decreases by 6 s once, while its `SegmentTimeline` advances. The gateway discards its segments, and a
viewer 4 s behind gets status 404 for 4 of 20. Release 0.4.0 does not have this bug; it came with [the rules of evidence](../cmaf-source-evidence.md).

**Cause.** `check_version` in `dash_follower.cpp` judges an MPD's age by `publishTime`.

**Fix.** With the same `availabilityStartTime` and no earlier end of the timeline, `publishTime` is no evidence of a restart. Such an MPD is accepted once it has a later
segment or period, or after 10 s without a newer one. Until then the accepted one stays valid. The version for viewers is the highest `publishTime` so far.

**Test.** `MpdVersionTest.StepOfThePackagersClockIsNoRestart`.
