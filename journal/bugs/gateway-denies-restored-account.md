# A home gateway refuses a restored account once.

Status: open. Area: Access.

**Found by** a tester. The first request 20 s after `restore-accounts` got status 401, and a retry 1 s later worked.

**Cause.** `AccountChecker` stops checking an account 15 s after its last request, and keeps the verdict.

**Why it stays.** Expiring the verdict would admit a revoked device after each pause until the next check, and for as long as no scheduler answers. No fix was attempted.

**Left to try.** Hold the request until a new check has ended.

**Test.** None.
