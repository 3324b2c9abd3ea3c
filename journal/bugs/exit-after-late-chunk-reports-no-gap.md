# A player that exited just after it had played a late chunk reported no gap.

Status: fixed. Area: Delivery.

**Found by** the random schedule 10371, with 30% loss on TCP and a round trip of 0.5 s.

**Cause.** The player was in a gap when a retransmission delivered six chunks, 4 s late. A played chunk ends a gap, and only the next tick reports a new one. The player exited 5 ms later, so its log
ended with plays although the chunks of the last 4 s were missing.

**Fix.** A datagram that ends a gap makes a tick due at once. The end of a session applies the rule of a tick too, since an exit can precede that tick. The second change alone did
not fix the schedule, because a run ends without a shutdown of its players.

**Test.** `TimelineTest.ExitAfterALateChunkReportsAGap`.
