# An entitlement is exactly what is reserved

A viewer who joined with a bitrate limit got a lease for the highest rendition, but the edge reserved only the played one
until the flag `has_played_entitlement` was set. The flag lived in one edge's memory. A model tester let 16 such viewers lift
their limit on a full cluster: 3 to 5 were restored, all joins stopped, and a 5% cut then lowered up to 21 others.

| Option | Result |
|---|---|
| Lower the lease's entitlement to the played rendition | Not built. A viewer who lifts its limit on a full cluster would stay low for the whole match, while later viewers play the highest rendition. It also needs a lease that shrinks after the line is measured |
| Always reserve the lease's rendition | Chosen. It deletes the flag, `reserved_track_id` and `choose_restart_entitlement`. Raises can still use the difference. A rendition that the device cannot decode is no entitlement |

The cost is that limited viewers make no room for further joins. `match-day.toml` at scale 0.25, carried viewers, with
binaries that also differ by the signed controls:

| Forecast | Seed | Before | After |
|---|---|---|---|
| 1000 | 7101 | 998 at 3005 kbps, 0 violations | 998 at 3129 kbps, 0 violations |
| 1000 | 7102 | 998 at 3214 kbps, 0 violations | 998 at 3232 kbps, 0 violations |
| 1000 | 7103 | 997 at 3295 kbps, 0 violations | 998 at 3344 kbps, 0 violations |
| None | 7101 | 796 at 3950 kbps, 0 violations | 788 at 3960 kbps, 0 violations |
| None | 7102 | 818 at 3963 kbps, 0 violations | 808 at 3962 kbps, 0 violations |
| None | 7103 | 839 at 3943 kbps, 0 violations | 830 at 3947 kbps, 0 violations |

`RemovedLimitTest` now expects the whole entitlement in both cases. `EntitlementTest` is new, and was not run on the old code.
If the cost without a forecast matters, try the first option for slow lines alone.

## The cost is larger on small edges

We noticed this only by comparing all standard scenarios with 0.3.0. `ladder-blackout.toml` at scale 0.1 has no forecast, and 4% slow lines.

| Seeds 77 to 79 | Admitted of 370 | Without a skip in the 25% cut |
|---|---|---|
| 0.3.0 | 359 to 361 | 81 to 93% |
| Now, with the step down too | 322 to 326 | 99 to 100% |
| With `certain_supply_share` at 0.98 instead of 0.9, two seeds; not adopted | 348 | 100% |

The slow viewers' unplayed entitlements are about ten streams, but they cost 35 joins. The ledger takes the last tenth of the fog supply for uncertain, so it reserves them at the edges.
The edges then lack the reserve for further joins, although fog slots are idle. Raising the constant would promise slots that an audience may be
[unable to reach](entitlements.md). The missing fact is the idle supply that this audience can reach, which only schedulers know.

## Idle slots that a player reaches

An edge knows each player's NAT type, and one behind no NAT or a cone NAT reaches every node. The ledger now lets 98% of the supply cover
what such players lack. It counts a whole stream for each other player against that, so a mixed audience such as `match-day.toml` keeps the
old rule. `ladder-blackout.toml` admits 348, 348 and 354 on seeds 1, 77 and 78, of which 99.7 to 100% skip nothing in the cut.

The cost remains for an audience behind port-restricted or symmetric NATs. That needs each node's NAT type in its `FeedUpdate`, which already
has its idle slots.
