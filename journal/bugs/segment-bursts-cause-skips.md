# Whole segments were sent in bursts that caused skips on a sufficient line.

Status: fixed. Area: CMAF.

**Found by** a tester: 7 to 9% of 4 Mbps on a line of 6 Mbps.

**Cause.** The pacer released 0.6 s at once, which is meant for a part.

**Fix.** A source without parts gets a burst of 30 ms. See [cmaf-long-sources](../cmaf-long-sources.md).

**Tests.** `RecordPacerTest.WholeSegmentIsSentWithoutABurst`.
