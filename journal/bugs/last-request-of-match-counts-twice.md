# The last credit request of a match counted twice if the scheduler restarted in the break

Status: fixed. Area: Accounting.

**Found by** a model tester, in the fix of [uncredited-bytes-lost-at-match-end](uncredited-bytes-lost-at-match-end.md). The scheduler's
replies were lost for 25 s before `end-match`, and it restarted while a second stream ran. The export had 145% of the delivered bytes.

**Cause.** A scheduler took a request for new if it had answered the player's previous one. But the last request of a match does not await
that reply, so the previous process can have counted both.

**Fix.** The request must also be younger than that reply. A restart during which a match ends can now lose two requests of a player instead
of one, because the new process cannot tell whether they arrived.

**Test.** `CreditRequestTest.CountsNeitherOfTwoRequestsFromBeforeTheStart`.
