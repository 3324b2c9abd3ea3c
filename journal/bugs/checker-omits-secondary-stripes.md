# The checker omitted secondary stripes from a fog node's load

Status: fixed. Area: Tests.

**Found by** `fog_stripe_revoked` in the schedules 200000726 and 200002183, at a load of 28% and 69% by the checker.

**Cause.** After a step down, a subscription also has up to three secondary stripes, which its player needs. The checker counted one stripe
for each subscription. A log of the node in 200000726 shows 146 subscriptions with 479 secondary stripes, which took 89 slots of an uplink
that had 69. The node was right to shed.

**Fix.** The load includes the secondary stripes that a player has requested and the node has allowed. **This change to the checker has not
been reviewed by a second party.**

**Test.** `WithdrawalTest.TheLoadOfAFogNodeIncludesTheSecondaryStripesThatItHasGranted`.
