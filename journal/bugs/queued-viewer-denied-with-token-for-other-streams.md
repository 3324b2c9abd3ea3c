# A queued viewer whose new token no longer listed the stream was denied after a rolling restart.

Status: fixed. Area: Access.

**Found by** a model tester. The manual treats such a token like an expired one, which interrupts no queued viewer.

**Cause.** The player presented its [queue lease](queued-viewer-denied-after-restart.md) only after a refused handshake, and this
token opens the channel. A viewer whose token outlasted the lease was not even given one.

**Fix.** Edges issue the lease to such a viewer too, and a waiting player sends it in `PlayerUpdate::queue_lease`. The field `lease`
would not do, because it marks an admitted player. The cost is the lease's size in each update of a waiting player that has one.

**Test.** `ViewerAccessTest.QueuedViewerWithATokenForOtherStreamsOutlastsARestartButNotTheMatch`.
