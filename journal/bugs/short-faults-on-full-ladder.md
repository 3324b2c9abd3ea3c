# Short faults make the viewers of a full ladder skip

Status: open. Area: Delivery.

**Found by** a model tester: an outage of 0.9 s made up to 50 of 70 viewers skip. A code review listed short CPU faults of
fog nodes, and edges that carry only their feeds (K20).

**Cause.** A lower rendition has a delay of about 0.6 s without a fault, and a full cluster has little egress with which to
send the backlog in the remaining half second.

**Fix.** None beyond [the earlier attempts](../short-outages.md). K20's run on an overloaded host was not repeated.

The fix of [the repair storm](repairs-delay-direct-stripes.md) does not help: its first version had 1,731 skips in six seeds instead
of 1,795.

**Test.** `scenarios/known-bugs/transient-full-ladder-outage.toml` is expected to fail. `transient-fog-cpu-limit.toml` passes
and is in `scenarios/random/`, but no change was aimed at it.
