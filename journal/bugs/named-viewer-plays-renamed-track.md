# A viewer who had selected a stream by name played the stream that took its track

Status: fixed. Area: Access.

**Found by** a model tester. After a rename without `end-match`, a player with `stream = "main"` and an unrestricted token
played `final`, without a notice.

**Cause.** Edges read the requested name only at a first join.

**Fix.** An edge reports the end of the match if the track's stream has another name, unless its catalog is older than the
player's.

**Test.** `StreamChangeTest.ViewerPlaysOnlyTheStreamThatItNames`.
