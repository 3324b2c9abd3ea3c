# If all packagers are down for about 30 s in an SCTE-35 break, its `SCTE35-OUT` is lost.

Status: fixed. Area: Page and packager.

**Found by** a code review of [the fix for a restart](restarted-packager-lacks-splice-out.md), which was the attempt at this bug too.

**Cause.** Only packagers read cues, so nobody knows whether the break ended between the last report and the start of the history. Listing it
anyway could keep an ended break open for an hour. A cue of over 458 bytes is lost at any restart, because it does not fit into a report.

**Fix.** The origin would have to read the cues itself and replicate them. That was not built.

**Fix in 0.4.0.** The origin reads the cues, and packagers take them only from the [stream index](../stream-index.md).

**Test.** `LadderServiceTest.ABreakOutlastsALongOutageOfAllPackagers`.
