# After a match change, new schedulers gave no fog nodes to the viewers of an edge of 0.2.0.

Status: fixed. Area: Access.

**Found by** a model tester, who checked [released-edge-lease-ends-running-match](released-edge-lease-ends-running-match.md).
With the claim `streams`, all 9 viewers of that edge had no fog stripe, and filled it.

**Cause.** That fix dated a lease without a serial only at edges. The scheduler has its own check of the lease.

**Fix.** Both use `is_lease_dated_in_match`.

**Test.** `ChannelTest.LeaseWithoutASerialCoversAMatchThatStartedBeforeItsTokenWasAccepted`.
