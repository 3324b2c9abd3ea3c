# A loss of 0.6 s left one rendition on the backup encoder for good.

Status: fixed. Area: Ingest and players.

**Found by** a model tester, with `ladder_stays_split_after_input_loss.py`. The ladder was still misaligned 30 s later.

**Cause.** To stop [a rendition from alternating](rendition-returns-to-failing-encoder.md), only the operator could return to a sender that had failed.

**Fix.** Such a sender returns after 10 s of uninterrupted video. Each further failure doubles that time, up to 320 s. The same holds for a standby origin
that has lost the active origin's encoder. Moving the whole ladder to the backup would instead interrupt the viewers of every rendition.

**Test.** `SenderSelectionTest.ARenditionReturnsToItsDefaultEncoderLaterAfterEachFailure` replaces a test that required the bug. The script passes.
