# On edges of three streams, viewers are restored and lowered in a loop after a shortage.

Status: open. Area: Delivery.

**Found by** a model tester. On six edges of 3 Mbps, a fault of 4 s caused skips for 35 s or more in 3 of 5 rounds, and in 1 of 4 with 0.4.0. Fewer, larger edges recover.

**Cause.** Not traced. Three quarters of the late skips follow the viewer's own restoration within 4 s.

**Fix.** None was attempted. The edge may be unable to bridge the switch.

**Test.** None.
