# If `end-match` arrives while all edges are cut off, players play about 2 s of the break

Status: open. Area: Delivery.

**Found by** a model tester. The edges reached only the operator, for 3.5 or 6 s. When they returned, players with fog nodes played
6 or 7 chunks from after `end-match` before they showed the end. A player without fog nodes logged a `gap`, but no skips, for the
match's last second.

**Cause.** Only edges get `end-match`, and the origin learns of it from them. Until then it seals the break with the match's key.
Fog nodes deliver those chunks before an edge answers the player, and no edge knows the match's last chunk.

**Fix.** None was attempted. `fogrelay control` would have to send `end-match` to the origins too, which those of earlier releases do not expect.

**Test.** `IsolatedEdgesTest.OpenBugPlayerPlaysNoChunkOfTheBreak`.
