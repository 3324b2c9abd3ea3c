# A device that returned after another had taken over its admission played on beside it.

Status: fixed. Area: Delivery.

**Found by** a model tester: 35 admissions became 38 or 39 on a full cluster, and one viewer then starved and stopped all joins.

**Cause.** An edge cannot tell a crash from an outage. It gave the silent session to the second device, and every edge still
adopted the first device's lease.

**Fix.** The edge remembers the takeover, and names its age in `EdgeStatus::takeover_age`. A player that was out of contact at that
time ends its lease, and rejoins as after the grace period. A refusal of the lease would not do: the player would take it to
another edge. The age keeps a later admission in force, and so the lease of a player that had only moved to another edge.

**Cost.** The first device waits if there is no room, although it returned within the grace period. Released and modified players
ignore the field, and only `max_streams_per_account` stops them.

**Test.** `TakeoverTest.DeviceThatReturnsAfterATakeoverJoinsAgain`. In the tester's case, 35 admissions stay 35, and nobody skips. The
rejoining device could still [take another account's bandwidth](rejoin-takes-bandwidth-of-restart.md).
