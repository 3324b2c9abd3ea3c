# A `time_signal` with several segmentation descriptors ended a break after its first advertisement.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A break of 10 s had `DURATION=4.000` in HLS, and the browser player never emitted its end.

**Cause.** Only the first descriptor of a section was read. The end of an advertisement then had no start, and ended the break.

**Fix.** Each descriptor that starts or ends something is a cue of its own. The `ID` includes its index in the section, from which
a restarted packager restores it.

**Cost.** The section appears in one tag for each. Advertisements now share the 300 bytes that an origin
[keeps for a restart](restarted-packager-lacks-splice-out.md), which hold about two such sections. A packager that restarts late in
a break with several advertisements can therefore still end it early; that was not run.

**Test.** `SpliceCueTest.ATimeSignalHasOneCueForEachSegmentationDescriptor` and `DateRangesTest.RestoresEachSpliceOutOfOneSection`.
