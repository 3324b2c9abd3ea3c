# Packagers served different audio under one name if it had a time base of its own, or had stopped.

Status: fixed. Area: Page and packager.

**Found by** the review of [an earlier fix](audio-differs-after-packager-loss.md), which did not cover it.

**Cause.** The offset of such audio is that of the first frame that a packager sees. A packager that has never seen a stopped track writes its silence at
48 kHz in stereo. Neither is in the 32 s of history.

**Fix.** While either applies, the names have a tag: a hash of that offset, or of a configuration other than the default. Packagers with the same state
keep the same names. Equal bytes would need the origin to publish this state in its index, which was not built.

**Cost.** While the states differ, one packager lacks the other's names. A client that changes its packager sees other URIs, and a CDN must keep to one.

**Test.** `LadderServiceTest.AudioWithItsOwnTimeBaseGivesNoNameOtherMedia` and `SilenceOfAnUnknownSampleRateGivesNoNameOtherMedia`.
