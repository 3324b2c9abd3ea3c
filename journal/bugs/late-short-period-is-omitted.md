# A period of one segment from a late packager is never carried.

Status: open. Area: CMAF.

**Found by** a tester. A `$Number$` packager publishes 2.5 or 3 s late, and a period has one segment. The gateways answer 404 for its video and audio, and nothing is logged.
Release 0.4.0 does not have this bug.

**Cause.** In `start_download` of `representation_follower.cpp`, `!newest_ && is_period_over()` makes the segment optional, and the new follower's `lag_` is 0.

**Suggested fix,** not attempted. Give a new period's followers the lag of their predecessors.

**Test.** None.
