# If all servers restarted in a break, players reported `waiting` and a second `ended`.

Status: fixed. Area: Delivery.

**Found by** a tester, on real processes, in 2 of 2 runs.

**Cause.** A restarted edge answers "unavailable" until it has the controls, and the player took that for a queue.

**Fix.** Between matches, such an answer is no wait unless it has an overflow URL. Clearing the state only at an admission was rejected: a viewer who
waits through the next match would never be told of its end.

**Test.** `NextMatchTest.RestartOfTheEdgesInABreakGivesNoNotice`.
