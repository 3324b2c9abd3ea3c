# A viewer on a narrow line can still be lowered by its own catch-up, or find its rendition too slowly.

Status: open. Area: Ingest and players.

**Found by** the simulator: `rendition_lowered` and `below_entitlement` on narrow lines, and `bandwidth_not_kept`.

**Cause.** With much jitter or loss, the queue of the player's own catch-up measures like another viewer's traffic, so the
received rate becomes the estimate. An edge that is short of CPU time marks every status as delayed, and the player cannot
test its line against it. A line that slows during an outage needs over 3 s for the verdict and the switch.

**Fix.** It is partial: [the measured share of the queue](link-estimator-lowers-wrongly.md) covers lines with little
jitter. A test against another edge was not attempted.

**Test.** `scenarios/known-bugs/random-9603222.toml` is expected to fail.
