# A NAT with a pool of addresses did not count as symmetric.

Status: fixed. Area: Delivery.

**Found by** a model tester: 7 of 24 such fog nodes were classified, and four players needed 178 tickets in place of 110.

**Cause.** `classify_nat` compared the two observed ports only if the two addresses were equal.

**Fix.** It compares them if the families are equal. A pool that preserves ports is still not detected, since a host with two routes looks the same.

**Tests.** `ChannelTest.NatWithAPoolOfAddressesAndRandomPortsIsSymmetric`. The tester's script counts 24 nodes and 110 tickets.
