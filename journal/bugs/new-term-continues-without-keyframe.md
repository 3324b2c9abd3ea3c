# After a long fault, a new term can continue in the middle of a GOP.

Status: open. Area: Origin.

**Found by** a model tester, with `new_term_continues_without_keyframe.py`: 8 of 14 partitions. The player's MPEG-TS output has up to 12 frames whose references were omitted.

**Cause.** If `InputHistory::copy_input` finds no recent keyframe, the following live input passes.

**A failed attempt.** The shaper was set to discard, and so to store as late, all input up to the next keyframe. The term then started at a keyframe. But that also withholds the
audio and every chunk for up to a GOP, and three fault tests exceeded their limits on the gap:

| Test | Gap | Limit |
|---|---|---|
| `InputFailoverTest.StandbyWithOtherTimestampsForTheSameFramesRepeatsNothing` | 1.1 s | 1 s |
| `FailoverTest.RecoversFromPowerLossOfAllOrigins` | 3.12 s | 3 s |
| `LoneOriginTest.DiscardsBacklogOfLongPause` | 9.1 s | 8.4 s |

**Left to try.** Replace only the video with null packets up to the keyframe, as the ingest does at a takeover. The origin role does not know the video's PID, and the replaced packets
would have to be stored for `fetch`. The player's output could do the same after a discontinuity.

**Test.** `InputHistoryTest.OpenBugTermWithoutARecentKeyframeContinuesAtTheNextOne`.
