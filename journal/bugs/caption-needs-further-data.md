# The browser player showed a caption only while further caption data arrived.

Status: fixed. Area: Page and packager.

**Found by** a model tester. With an encoder that sends no padding, a caption was missing in 49 of 82 samples.

**Cause.** A cue ended at the last frame that had caption data.

**Fix.** Once a stream has had caption data, the module reports every frame. In the overflow, the end of the buffer
extends the cue.

**Test.** `test_caption_without_further_data_lasts_until_the_encoder_restarts` and
`test_overflow_captions_advance_with_the_buffer`.
