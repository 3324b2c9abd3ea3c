# With 160 tracks, three origins never recovered from a partition of 30 s.

Status: fixed. Area: Origin.

**Found by** a tester. The origins elected a leader every 1 to 2 s, and the viewer played 2 of 572 chunks.

**Cause.** The start of a term copied and searched the whole input history of every track in one step, and took longer than the leader's timeout. Each
failed term added a gap for the next one. Behind that were two more causes: late input was stored at 8 times the rate of all tracks, and each event visited every track.

**Fix.** See [many tracks](../origin-with-many-tracks.md).

**Tests.** `ManyTracksTest.OriginsPublishAllTracksSoonAfterALongPartition` checks the result of the start in steps. Virtual time cannot show CPU time, so it passes
without the fix too; the real-time runs are in that entry.
