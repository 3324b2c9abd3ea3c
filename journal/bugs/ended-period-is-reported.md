# A period whose media ended early was reported as stalled, and its last segment requested, for as long as the MPD listed it.

Status: fixed. Area: CMAF.

**Found by** a code review of the new followers, before any release.

**Cause.** A follower ended only when its next segment was beyond the period.

**Fix.** A period that is over expects no progress, and its last segment is given up like one with a successor.

**Tests.** `PeriodTest.PeriodWhoseMediaEndsEarlyIsNotReportedAfterItsEnd`.
