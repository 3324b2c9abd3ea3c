# A flipped bit in a delivery file was exported, and replaced the intact copy.

Status: fixed. Area: Accounting.

**Found by** a model tester (`flipped_bit_replaces_good_copy.py`).

**Cause.** Any valid JSON counted as intact, and a higher sum as newer.

**Fix.** Files and checkpoints [have a checksum](../delivery-files.md). A file that an earlier release has written gets one at the first start, so damage before that stays undetected.

**Tests.** `test_export_refuses_an_altered_figure` fails with 0.4.0. `NoFlippedBitChangesAFigure` tries each bit.
