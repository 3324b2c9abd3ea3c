# After a stream got a new name between matches, each later `end-match` left missed chunks unlogged.

Status: fixed. Area: Delivery.

**Found by** a model tester: a player that was offline across the end of the renamed stream's match logged none of 20 chunks.

**Cause.** An edge finished a track's break only when the stream's name left the ended set. The old name never does, so that
break stayed open, and the edge named its position at the end of every later match.

**Fix.** Each tick finishes the open break of a track whose stream has not ended. It costs one loop over the tracks.

**Test.** `MatchEndLogTest.StreamWasRenamedInThePreviousBreak`.
