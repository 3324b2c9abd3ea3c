# A packager that restarts over 32 s into an SCTE-35 break lacks its `SCTE35-OUT`.

Status: open. Area: Page and packager.

**Found by** a model tester. The packager also gives the `SCTE35-IN` another `ID` than the other packagers do. The media
are equal.

**Cause.** The cue is older than the history that a packager fetches, and the `ID` contains its time.

**Fix.** None was built. An `ID` without the time would repeat with other attributes, because encoders reuse event ids,
and would not restore the `SCTE35-OUT`. The origin would have to parse the cues and publish the open ones.

**Test.** `LadderServiceTest.OpenBugARestartedPackagerListsTheBreakInProgress` is expected to fail.
