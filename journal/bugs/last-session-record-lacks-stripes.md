# `sessions` showed "0/0" stripes if a viewer left at the start of a minute

Status: fixed. Area: Accounting.

**Found by** a model tester, in the fix of [sessions-lack-last-skips](sessions-lack-last-skips.md).

**Cause.** The leaving update, which describes no supply, was the only sample of that minute's record.

**Fix.** Such a record gets the stripes that the edge remembers from the player's previous update.

**Test.** `SessionStoreTest.LeavingUpdateGivesANewMinuteItsStripes`.
