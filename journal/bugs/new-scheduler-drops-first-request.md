# The scheduler of a new site dropped a player's first request for credit

Status: fixed. Area: Accounting.

**Found by** a model tester, who announced each site as soon as it was ready. Nodes still lost 3% of their bytes of 100 s after
[the fix of the drain](drained-scheduler-still-gets-credit.md), which I had taken for the only cause.

**Cause.** A request's age ran while the player did not yet know the site's address. Its first transmission then looked like a
repetition that a previous process might have counted.

**Fix.** The age starts with the first transmission. The worst node of three runs then got 99.87%.

**Test.** `CreditReporterTest.AgeStartsWithTheFirstTransmission`.
