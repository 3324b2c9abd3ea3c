# The last caption of a match stayed on screen in the next one.

Status: fixed. Area: Page and packager.

**Found by** a model tester. Both pages still showed it 30 s into a match without captions.

**Cause.** A CEA-608 caption lasts until a command erases it, and neither page reset its decoder.

**Fix.** `Timeline` marks the first keyframe after a gap or a jump in the timestamps, and both decoders restart there.
The cost is that a skip also erases the caption on screen.

**Test.** `CaptionLogTest.ADiscontinuityErasesTheCaptionAndTheDecodersMemory` and
`test_caption_without_further_data_lasts_until_the_encoder_restarts`.
