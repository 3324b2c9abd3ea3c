# Small edges restore only one or two lowered viewers per keyframe

Status: open. Area: Delivery.

**Found by** the simulator: `below_entitlement` in 8 of 10,000 schedules. Restoration can take over 20 s.

**Cause.** `RenditionPlanner::restore_players` reserves a whole stream for each switch, and stops at the first viewer
without room.

**Fix.** None was tried. A viewer needs that stream until it has found fog nodes, so a smaller reservation risks skips.

**Test.** `scenarios/known-bugs/transient-9602659.toml`, expected to fail.
