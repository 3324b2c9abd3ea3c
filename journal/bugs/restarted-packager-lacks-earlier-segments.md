# A packager that restarts after an origin failover or after `end-match` lacks the segments from before it.

Status: open. Area: Page and packager.

**Found by** a model tester. Soon after a failover, a restarted packager lists 2 to 5 segments instead of 6. After
`end-match` it has none.

**Cause.** A new leader has no period of the previous term, so those chunks have no index. Nor can the packager tell the
last chunks of a match from those of the break: the control's time is on the operator's clock, and an origin also skips
a key id at its own start.

**Fix.** After the match it now answers 404 instead of 410, so in both cases the CDN gets the segments from another
packager. A fix for the failover is written and passes its tests, but is not merged: packagers echo the leader's periods
in their polls. Guessing the end from the key ids was rejected, because a wrong guess would serve the break.

**Test.** `test_cache_serves_the_end_of_the_match_after_a_restart_of_the_primary`.
`LadderServiceTest.OpenBugARestartedPackagerListsThePreviousLeadersSegments` and
`OpenBugARestartedPackagerServesTheEndOfTheMatch` are expected to fail.
