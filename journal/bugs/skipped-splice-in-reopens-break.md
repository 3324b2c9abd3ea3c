# A packager that had skipped a splice in made every later packager list the break as open.

Status: fixed. Area: Page and packager.

**Found by** a model tester, who paused one of two packagers for 100 s, and then restarted the other.

**Cause.** The paused packager kept the range open, and [reported it](restarted-packager-lacks-splice-out.md) as open now.

**Fix.** After a skip, a packager removes a range that another one last reported during the skipped time.

**Cost.** If that other packager had stopped, the break is [lost](packager-outage-loses-splice-out.md). Without another packager, nobody
has read the splice in, and the range stays open as before.

**Test.** `LadderServiceTest.APackagerThatSkipsASpliceInLeavesNoBreakOpen`.
