# A packager that restarted after an origin failover lacked the segments from before it.

Status: fixed. Area: Page and packager.

**Found by** a model tester. The packager listed 2 to 5 segments instead of 6.

**Cause.** A new leader had no period of the previous term, so those chunks had no index.

**Fix.** Packagers echo the leader's periods in their polls to all origins, and a leader lists them before its own. The
cost is up to 400 bytes in each poll of a packager. [The end of a match](restarted-packager-lacks-end-of-match.md) is a
separate case.

**Test.** `test_packager_that_starts_after_an_origin_failover_has_the_earlier_segments` and
`LadderServiceTest.ARestartedPackagerListsThePreviousLeadersSegments`.
