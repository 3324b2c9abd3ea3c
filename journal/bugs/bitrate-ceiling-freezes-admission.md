# Viewers with a bitrate ceiling or a slow line freeze the admission limit for 60 s.

Status: fixed. Area: Delivery.

**Found by** a model tester. Three viewers with `--max-bitrate-kbps` joined before 30 fog nodes. Of 16 further viewers, 8 then waited for 50 s
on an idle cluster.

**Cause.** `Ledger::update_entitlement_limit` took any 5% of unplayed entitlements for a mass switch, during which
[joins keep to the earlier room](../ledger.md). A viewer that is lower because of its own limit made that state permanent.

**Fix.** The edge knows why such a viewer is lower: its updates carry the limit. The ledger leaves it out of that comparison once its switch is
complete. Its entitlement stays reserved, and a player that reports a shortage still counts. Letting the frozen limit grow with the fog supply
would have left the freeze in place for capacity that other viewers free.

**Test.** `EntitlementTest.ViewersBelowTheirEntitlementsDoNotKeepJoinsFromNewFogNodes`. With the tester's script, all 16 are admitted in 1 s.
