# A viewer's last update before a fault can count twice, or not at all

Status: open. Area: Operations.

It is what remains of the lost and doubled counts after [one-count](../one-count.md). Each case concerns at most one update, which is 2 s
of one viewer.

- **The path fails both ways between an update and its answer, and the player stays at another edge.** Both edges count the offer. The
  player and the new edge see the same as if the update had been lost, so no rule of theirs is right in both cases. A merge by the reader
  would be, and `sessions` does that, but it needs a record per viewer in each poll.
- **An edge is killed between its answer and its write.** The counts are lost. Writing first would let a stalled disk stop the stream.
- **An account is revoked.** The edge closes the channel, and reads no further update.

**Tried.** Keeping an edge's entry for 10 minutes removed the first case for a player that returns to the same edge.

**Tests.** `OpenBugAPathThatFailsWithinARoundTripDoublesNoChunk` shows the first case.
