# A player that restarted without its earlier bitrate limit kept the lower entitlement.

Status: fixed. Area: Delivery.

**Found by** a model tester. Four viewers with `max_bitrate_kbps = 350` restarted without it on an empty cluster. They were raised,
and revoked to 300 kbps once later viewers had filled it at 1000. It was a regression of the fix for restarts.

**Cause.** `take_over_session` copied the track of the predecessor's reservation, which is lower for a limited viewer.

**Fix.** A restart inherits the rendition that its predecessor was admitted to. If it would play more than was reserved and its edge
lacks the room, it gets the highest rendition that fits, and at least the reserved one. It costs nothing. The higher of the
reserved rendition and that of a first join would have let a viewer raise its entitlement by restarting.

**Test.** `RemovedLimitTest`.
