# The `SCTE35-IN` of a break that outlasted its planned duration got another `ID`.

Status: fixed. Area: Page and packager.

**Found by** a model tester, with a break that was planned for 10 s and lasted 60 s.

**Cause.** The range was deleted when its planned end left the playlist.

**Fix.** It then only stops being listed. For an hour, or until its event id is reused, a splice in with that id lists it again.

**Cost.** None.

**Test.** `DateRangesTest.ABreakThatOutlastsItsPlannedDurationKeepsItsId`.
