# A new leader repeated video if it received the input over 2 s after its predecessor.

Status: fixed. Area: Origin.

**Found by** a model tester of [input-skew-over-one-second](input-skew-over-one-second.md). With standbys that were 3 s late, viewers logged a
gap after the failover, and played 56 frames again.

**Cause.** The new leader searched only the last 2 s of the chain for its own newest input.

**Fix.** It searches 6 s, as in the other direction. The same run now repeats no frame.

**Cost.** A takeover decrypts 3 MB for each 4 Mbit/s instead of 1 MB. The stream pauses for the skew. After that pause, HLS had every frame, but
native players logged a gap, and continued at the next keyframe, 19 frames later. They already did so with a skew of 1.8 s.

**Test.** `InputHistoryTest.StandbyWithMuchLaterInputRepeatsNothing`.
