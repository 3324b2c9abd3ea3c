# An edge's crash removes a session's first or last minute from `sessions`

Status: fixed. Area: Operations.

A model tester found 54 plays and 0 skips for 118 and 16.

**Cause.** The merge took the first stored record's start as the session's. The current minute was only in memory.

**Fix.** Four spare bits of a record have the session's age in minutes, so the format is unchanged. A session that began in the range counts
from 0. The current minute is stored every 1 to 5 s.

**Tests.** `ASessionThatBeganInTheRangeHasTheCountsOfItsLostFirstRecord`, `ACrashKeepsTheCurrentMinuteAndNoWriteRepeatsARecord`.
