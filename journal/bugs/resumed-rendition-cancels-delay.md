# A rendition that resumed just before a failover made the other renditions lose their input's skew.

Status: fixed. Area: Origin.

**Found by** a model tester. The leader received both renditions 3 s late. One of them resumed after an outage, and a standby took over
because it had that input first. Viewers of the other rendition lost 80 frames.

**Cause.** A regression of [failover-misaligns-renditions](failover-misaligns-renditions.md). A rendition counted as stopped only if the
new leader lacked its input. The resumed one had no measurable delay, so the ladder seemed misaligned, and no rendition was delayed.

**Fix.** A rendition whose delay is over 1 s too short gets the longest delay, if its input resumed less than that delay plus 1 s ago.

**Cost.** If that rendition had no skew at the previous leader, it is delayed all the same.

**Test.** `InputHistoryTest.RenditionThatResumesJustBeforeAFailoverCostsTheOthersNoInput`.
