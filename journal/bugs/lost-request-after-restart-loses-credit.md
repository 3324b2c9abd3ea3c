# One lost packet after a scheduler's restart lost a player's credit of the whole downtime

Status: fixed. Area: Accounting.

**Found by** a model tester. After 50 s without the only scheduler, 86% of the bytes were credited with 25% loss, and 94% without.

**Cause.** A scheduler dropped each repetition of a request that was first sent in its first 5 s, because the previous process
might have counted it. A player's second request falls into that time, and has all bytes of the downtime.

**Fix.** The scheduler also remembers the request that it drops. The player's later requests cannot have reached the previous process.

**Test.** `CreditRequestTest.CountsTheRepetitionOfTheSecondRequestAfterAStart`.
