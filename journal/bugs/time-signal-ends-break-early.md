# A `time_signal` with several segmentation descriptors ended a break after its first advertisement.

Status: fixed. Area: Page and packager.

**Found by** a model tester. A break of 10 s had `DURATION=4.000` in HLS, and the browser player never emitted its end.

**Cause.** Only the first descriptor of a section was read. The end of an advertisement then had no start, and ended the break.

**Fix.** Each descriptor that starts or ends something is a cue of its own. The `ID` includes its index in the section, from which
a restarted packager restores it.

**Cost.** The section appears in one tag for each.

**Test.** `SpliceCueTest.ATimeSignalHasOneCueForEachSegmentationDescriptor` and `LadderServiceTest.ARestartedPackagerRestoresEachOpenRange`.
