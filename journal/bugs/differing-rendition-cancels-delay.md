# If one rendition's bytes differ between origins at a failover, the other renditions lose their input's skew too.

Status: fixed. Area: Origin.

**Found by** a model tester. The leader received both renditions 3 s late, lost 50 ms of one, and was killed 0.3 s later. Viewers of the
other rendition lost 80 to 87 frames at a discontinuity. Before [the fix of misaligned ladders](failover-misaligns-renditions.md), they lost none.

**Cause.** The new leader cannot find the end of that rendition's chain in its own input, so its delay is zero. The delays then differ by
over 1 s, and `TrackPublisher::replay_inputs` delays no rendition.

**Attempt.** We gave such a rendition the longest delay. In 3 runs, the other rendition lost no frame. Its own viewers lost as many frames as
before, but got no chunk for 3.7 s instead of 0.7 s, so the change is not included. A fix needs an approximate position in the input, such as by timestamps.

**Fix.** [Media time](../origin-media-time.md) gives that rendition a position, and so its own delay.

**Test.** `InputHistoryTest.RenditionWithDifferentBytesCostsTheOthersNoInput`.
