# A rendition switch can omit 0.3 s of a further language.

Status: open. Area: Ingest and players.

**Found by** a model tester. With two languages at 128 and 48 kbit/s in PES packets of 3 kB, 4 of 26 switches lost 10 to 15 frames.

**Cause.** The audio that the previous rendition has not sent travels in the preamble, and exceeds its 8,192 bytes.

**Attempt.** None was built. Released players reject a chunk with a larger preamble, so raising the limit would make them skip each
such keyframe. Sharing the 8 kB would only move the loss to the first language. Smaller audio PES packets avoid it.

**Test.** `test_switch_keeps_every_frame_of_several_batched_languages`, which is expected to fail.
