# A backward step of the packager's clock restarts the source.

Status: open. Area: CMAF.

**Found by** a tester. The MPD's `publishTime` decreases by 6 s once, while its `SegmentTimeline` advances. The gateway discards its segments, and a
viewer 4 s behind gets status 404 for 4 of 20. Release 0.4.0 does not have this bug; it came with [the rules of evidence](../cmaf-source-evidence.md).

**Cause.** `check_version` in `dash_follower.cpp` judges an MPD's age by `publishTime`.

**Suggested fix,** not attempted. Accept an MPD whose timeline has advanced, whatever its `publishTime`.

**Test.** None.
