# A home gateway never left a scheduler that could not judge a revocation.

Status: fixed. Area: Access.

**Found by** a tester. With another login key at that scheduler, a revoked device still played after 45 s.

**Cause.** `AccountChecker` selected the next scheduler only after a timeout.

**Fix.** It also does so after a denial that is no verdict. Advancing after every check would keep returning to the outdated scheduler.

**Cost.** Each such scheduler delays a verdict by 5 s.

**Test.** `test_gateway_skips_a_scheduler_without_the_login_key`.
