# An admission exceeded a datagram, and nobody could join.

Status: fixed. Area: Delivery.

**Found by** a model tester, with an `overflow_url` of 512 bytes and 7 streams of 4 renditions. The edge counted the viewers as admitted, and `status` exited with 0.

**Cause.** The status held the catalog's tail, the signed URL, the lease and the keys: up to 1,501 bytes. The channel dropped it without a log line.

**Fix.** The URL follows in a second status. Any oversized send is an invariant failure. See [message limits](../message-limits.md), which lists four further messages with this fault.

**Tests.** `DatagramLimitTest.PlayerIsAdmittedWithTheLongestOverflowUrlAndAFullLastCatalogPage`, `MessageLimitsTest`.
