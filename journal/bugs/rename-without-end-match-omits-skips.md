# After a rename without `end-match`, a player that had been offline logged none of its missed chunks.

Status: fixed. Area: Delivery.

**Found by** a model tester: each of 4 players logged `gap` and `ended`, and no skip for at least 13 chunks.

**Cause.** A new name ends the match, but edges recorded a match's last chunk only at `end-match`.

**Fix.** When a running stream's track gets another name, the edge records a break without chunks before the catalog's epoch.

**Cost.** One loop over the tracks in each tick. An edge that is down during the rename records nothing, as
[at `end-match`](end-match-during-warm-up-omits-skips.md).

**Test.** `MatchEndLogTest.StreamIsRenamedWithoutABreak`.
