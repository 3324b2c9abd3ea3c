# If most fog nodes start to corrupt data at once, a player can skip a chunk that has 20 intact stripes.

Status: fixed. Area: Delivery.

**Found by** the simulator, as the remainder of [decodable-chunk-is-skipped](decodable-chunk-is-skipped.md).

**Cause.** No audit is answered in time, and `StripeSearch` tried only 64 subsets, by node. Trying more orders of the nodes changed nothing.

**Fix.** The search first locates the corrupt stripes from the Reed-Solomon syndromes, whoever sent them. That needs 21 intact
stripes, or 22 stripes in all if the errors are at different offsets. The signature still decides. On 24 seeds of
`unmeasured-overload`, such skips fell from 25 to 1. [One case](too-few-stripes-to-locate-errors.md) remains.

**Cost.** A few million field multiplications at most, and one signature check, for a corrupt chunk that would otherwise be skipped.

**Test.** `DeliveredStripesTest`: `BitErrorsOfManyNodesAreLocatedWithoutAnAudit` and `RandomStripesOfManyNodesAreLocatedBeside21IntactOnes`.
