# A player that restarts without its earlier bitrate limit keeps the lower entitlement.

Status: open. Area: Delivery.

**Found by** a model tester. Four viewers with `max_bitrate_kbps = 350` restarted without it on an empty cluster. They were raised,
and revoked to 300 kbps once later viewers had filled it at 1000. It is a regression of the fix for restarts.

**Cause**, by reading. `take_over_session` copies the track of the predecessor's reservation, which is lower for a limited viewer.
`choose_join` takes it even if a first join would get more.

**Test.** None.
