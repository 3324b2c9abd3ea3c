# The counter of skips keeps an offer that the player has withdrawn

Status: fixed. Area: Operations.

**Found by** The test of the operator's figures failed in two of six runs under load: after a restart of the edges, the sum of `edge_player_skipped_chunks_total` was about 90 above the players' skips.

**Cause.** The counter was the highest total so far, including open offers. Later plays make up withdrawn plays, but later skips may never come.

**Fix.** The counter omits skips that are only offered, until the player confirms them, leaves or falls silent. It rises up to 2.5 s later. `status` and `report` do not wait.

**Wrong guess.** The first two failures of that test were races in the test, so this one was taken for a third.

**Tests.** `TheSkipCounterRisesOnlyWhenAnOfferCannotBeWithdrawn`.
