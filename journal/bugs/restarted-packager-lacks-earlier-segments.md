# A packager that restarts after an origin failover or after `end-match` lacks the segments from before it.

Status: open. Area: Page and packager.

**Found by** a model tester. Soon after a failover, a restarted packager lists 2 to 5 segments instead of 6. After `end-match`
it answers 410, so a client that is behind misses the last seconds unless the CDN has them.

**Cause.** A new leader has no period of the previous term, so those chunks have no index. The controls do not say when a
match ended, so the packager cannot tell its last chunks from those of the break.

**Fix.** None. nginx now fetches a missing segment from the other packager after a 404, but it cannot fail over after a
410. The skipped key id does not identify the end, because an origin that starts in the break skips one too. Origins would
have to replicate their periods and the last sequence number of each match.

**Test.** `LadderServiceTest.OpenBugARestartedPackagerListsThePreviousLeadersSegments` and
`OpenBugARestartedPackagerServesTheEndOfTheMatch` are expected to fail.
