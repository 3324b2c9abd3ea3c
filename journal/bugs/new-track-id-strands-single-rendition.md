# Viewers of a single rendition stopped for good when it got a new track id

Status: fixed. Area: Delivery.

**Found by** a model tester. One restart of the origin removed a stream and changed the rate of the other. Neither of 2
viewers played after 35 s if the rate rose, or if the edges restarted too.

**Cause.** Both sides enabled switching only after they had seen a ladder. The edge estimated no spare capacity for the
higher rate. The player reported no position, so a restarted edge offered a switch before it, which the player ignored.

**Fix.** A stopped track of a live stream counts as a ladder at the edge, and any offer for its track does at the player.
Released players ignore such an offer in both cases, so [the origin now keeps the id](released-player-ignores-new-track-id.md).

**Test.** `StreamChangeTest.ViewersFollowTheOnlyRenditionToAHigherRate` and `ViewersFollowTheOnlyRenditionAtRestartedEdges`.
