# Two packagers served different audio, and after an input loss different video, under one name.

Status: fixed. Area: Page and packager.

**Found by** a code review of [the shared timeline](../shared-timeline.md). The audio differed by up to one frame. The test
for it then showed other video in the first segments of a packager whose history began near an input loss.

**Cause.** Each packager laid the audio on a grid of samples that started at its own first keyframe, and kept that grid
through every timestamp jump. After an outage, a segment also takes the index after the previous one, which a new packager
had not counted.

**Fix.** With `AudioTiming::encoder`, the audio restarts at its own PTS in each period and at the first keyframe after a
jump. Frames also keep a rounding error of up to 2 ms, so that RTMP's timestamps give equal bytes. Restarting only at periods
was tried first, and left a permanent offset after a loss in the middle of a keyframe interval. A restarted packager counts
its first segment, but does not publish it. Skipping that segment without counting it only moved the conflict to the next
one. The cost is 2 s of the 20 s of history. [Irregular audio](irregular-audio-differs-between-packagers.md) has a later fix.

**Test.** `LadderServiceTest.AudioDoesNotDependOnThePackagersStart` and
`APackagerThatStartsNearAnInputLossGivesNoNameOtherMedia`.
With two real packagers, 55 of 55 names had different bytes before the fix, and 0 of 55 after it.
