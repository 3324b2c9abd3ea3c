# A period of one segment from a late packager is never carried.

Status: fixed. Area: CMAF.

**Found by** a tester. A `$Number$` packager publishes 2.5 or 3 s late, and a period has one segment. The gateways answer 404 for its video and audio, and nothing is logged.
Release 0.4.0 does not have this bug.

**Cause.** In `start_download` of `representation_follower.cpp`, `!newest_ && is_period_over()` makes the segment optional, and the new follower's `lag_` is 0.

**Fix.** Until its first segment appears, a follower has the lag of the previous period's followers, up to 10 s. A segment is optional only once its period has been over for that lag and 2 s.

**Test.** `LatePeriodTest.PeriodOfOneSegmentFromALatePackagerIsCarried`.
