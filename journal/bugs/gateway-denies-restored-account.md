# A home gateway refuses a restored account once.

Status: fixed. Area: Access.

**Found by** a tester. The first request 20 s after `restore-accounts` got status 401, and a retry 1 s later worked.

**Cause.** `AccountChecker` stops checking an account 15 s after its last request, and keeps the verdict.

**Fix.** A request that an earlier verdict would refuse waits for a new check, for at most 2.5 s. An account is checked at most once a second.
Expiring the verdict would have admitted a revoked device after each pause.

**Test.** `test_first_request_of_a_restored_account_is_accepted`.
