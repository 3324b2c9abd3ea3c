# A starved player leaves its surviving fog nodes just before it steps down, and skips.

Status: fixed. Area: Delivery.

**Found by** a cut of 20% on three sites without a CPU limit, in which 13% of 4,800 viewers skipped. In a run of 840, 133 players had no fog node at their switch.

**Cause.** Starved players [release their nodes at random](../beyond-the-reserve.md), so that the others become complete. With the short hold, a player
starves while it waits for the next keyframe. It then had no node to send [substitute stripes](../substitute-stripes.md).

**Fix.** Only a player without a lower rendition releases its nodes. Two seeds went from 14 and 17% to 0.1%.

**Test.** `LateLossTest.StarvedPlayerKeepsItsNodesUntilItStepsDown`.
