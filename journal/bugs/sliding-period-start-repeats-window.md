# A sliding `Period@start` made the origin download the whole window again.

Status: fixed. Area: CMAF.

**Found by** a tester, with a packager that advances `Period@start` whenever a segment leaves its window. The origin discarded a backlog and lost live segments.

**Cause.** The start was the period's identity, so each MPD seemed to have a new period, which is followed from its first segment.

**Fix.** The oldest period is [restated with its first start](../dash-periods.md#a-sliding-start) if it continues the previous MPD's.

**Test.** `MpdVersionTest.PeriodWhoseStartSlidesWithTheWindowIsOnePeriod`.
