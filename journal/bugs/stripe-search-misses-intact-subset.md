# If most fog nodes start to corrupt data at once, a player can skip a chunk that has 20 intact stripes.

Status: open. Area: Delivery.

**Found by** the simulator, as the remainder of [decodable-chunk-is-skipped](decodable-chunk-is-skipped.md).

**Cause.** No audit is answered in time, and `StripeSearch` tries only 64 subsets, by node. In the traced case, nodes probably sent
both intact and corrupt stripes of one chunk.

**Attempt.** Trying more orders of the nodes changed nothing. A complete search would need about 20,000 signature checks there.

**Test.** `test_scenario_meets_its_floors[unmeasured-overload]` is an expected failure. It had 132 such skips before the search, and has about 2.
