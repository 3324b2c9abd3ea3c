# A small delay step right after a queue collapsed an edge's capacity estimate

Status: fixed. Area: Delivery.

**Found by** the simulator. A step of up to 50 ms within 0.6 s of a real queue counted as that queue, and the estimate
followed the falling load.

**Cause.** An edge keeps a queue of 50 ms standing, so it never retested a constant delay of up to 100 ms.

**Fix.** An edge without a backlog repeats the queue test before it accepts a rate 7% below that of the last test.
Repeating it with a backlog too kept the estimate from falling for 12 s in `stress/lone-slow-edge.toml`.

Schedules 9602102 and 9607478, in which estimates fell to 1 and 3% beside a CPU quota, now break no rule. They were not
traced again. A model tester also saw a step of 55 ms at an edge make two players take their lines for slow; that is the
player's estimator, which this change does not affect.

**Test.** `DedicatedLinkTest.ASmallDelayStepRightAfterAQueueKeepsTheCapacity`.
