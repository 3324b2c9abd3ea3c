# After a packager's restart, old segments and manifests were paired with new initialization segments.

Status: fixed. Area: CMAF.

**Found by** the tests of 0.4.0 for the gateway, and a tester for `fetch`, whose `before-restart-1/` had the new initialization segments and
lacked the old ones.

**Cause.** A changed initialization segment was published as an update. The `reset` followed only when the manifest showed the restart, a
segment or more later.

**Fix.** The change is the restart, so the `reset` precedes it, and a segment waits for a reload of its initialization segment. A store
takes a changed one after a gap as a restart too, for an origin that has not seen the previous run. Until the origin's next reload, at most
1 s later, viewers still get the previous run's objects, but only those.

**Tests.** Every `SourceEvidenceTest` checks the store after each record. `RestartOfTheOriginWithThePackagerDoesNotPairTheRuns` and
`RestartWithTheSameInitializationSegmentIsNoticed` cover the other orders.
