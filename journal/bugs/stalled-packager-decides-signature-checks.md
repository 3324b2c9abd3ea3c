# One stalled packager decided the signature checks of all viewers, although the other was healthy.

Status: fixed. Area: Page and packager.

**Found by** a model tester, with the shipped nginx file and a packager that was stopped with `SIGSTOP`.

**Cause.** The packager checked a signature before its own state. A stalled one, whose keys and match can be outdated,
therefore answered 204 or 403 and never 502, and nginx cached that verdict for everybody. A stopped one held each check
for 13 s, and when it resumed, it answered before it noticed the pause.

**Fix.** A packager that is stalled, or whose state is older than 3 s, answers 502 before any check. nginx allows 3 s for
the check, and then asks the other packager.

**Test.** `test_stalled_packager_judges_neither_a_signature_nor_the_match` and
`test_cache_asks_the_other_packager_for_the_verdict_of_a_stopped_one`.
