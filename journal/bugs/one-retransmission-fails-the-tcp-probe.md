# One retransmission keeps a viewer on throttled UDP for 15 s

Status: fixed. Area: Delivery.

**Found by** a model tester: 254 to 615 skips on a line with throttled UDP and 2% of random loss (K99).

**Cause.** `TcpLossProbe` demanded 16 round trips without any retransmission, which that line passes in about half of the tests. The next
test came 15 s later.

**Fix.** The probe counts the retransmissions, and tolerates one. By calculation, 87% of the tests now pass at 2% loss, and 4% at 15%. A
wrong pass costs a test of TCP, which the player ends by itself.

**Test.** `TransportTest.OneRetransmittedProbeDoesNotKeepAViewerOnThrottledUdp`.
