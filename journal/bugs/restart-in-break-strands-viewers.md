# After origins and edges restarted in a break, viewers stayed on a rendition that did not resume.

Status: fixed. Area: Delivery.

**Found by** a model tester, on real processes.

**Cause.** A new origin does not publish a stopped track's last chunks again, so the restarted edge knew fewer of them than the
player had played. Its offer ended the track before the player's position, and the player discarded every such offer.

**Fix.** If the target starts in a later epoch, the offer ends the stopped track no earlier than the player's reported position.
Released players need no change, and it costs nothing.

**Test.** `StrandedViewerTest.LeavesARenditionThatDoesNotResumeAfterAllServersRestart`.
