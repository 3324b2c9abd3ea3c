# A packager that restarted over 20 s into an SCTE-35 break lacked its `SCTE35-OUT`, or misdated it.

Status: fixed. Area: Page and packager.

**Found by** a model tester. The packager also gave the `SCTE35-IN` another `ID` than the other packagers did. The media
were equal.

**Causes.** A cue older than 32 s is not in the history that a packager fetches. One that was 20 to 32 s old got a date in 1970,
because only listed segments set the offset of the dates.

**Fix.** Packagers report their open breaks in each poll, and origins return them in each status. A packager adds those that were open at
its first keyframe, also after a skip, so it cannot miss their `SCTE35-IN`. A cue's date now comes from the origin's period.
An `ID` without the time was rejected: encoders reuse event ids.

**Cost.** A packager's polls and statuses are [larger](advertisements-displace-their-break.md). It needs upgraded origins.

**Not covered.** [An outage of all packagers](packager-outage-loses-splice-out.md).

**Tests.** `LadderServiceTest.ARestartedPackagerListsTheBreakInProgress`, `TheOnlyPackagerKeepsABreakAcrossItsRestart`, and
`InputHistoryTest.NewLeaderListsTheLatestBreaksThatPackagersHaveReported`.
