# A break made edges and fog nodes forget their measured capacity

Status: fixed. Area: Delivery.

A model tester found it (tester-core 11, `break_forgets_measured_uplinks.py`): after a break of 30 s, 8 waiting players
had been admitted, and 5 players were starved.

An estimate rises with time while probes show no queue, so that a node recovers after its load has left. Without a
stream there is no queue on any link.

The estimator now knows the planned load of its clients. While the node sends less than half of it, the estimate rises
only by a measurement, or back to where it was before the stream fell quiet. That covers a still picture too, and a
fault during the break heals. For a fog node the break does not count towards the acceleration of later growth. Freezing
the estimate outright would have made a false low estimate last for a whole break.

The cost: a link that is repaired during a break gets its capacity back only after the stream has resumed. A limit of
the CPU is still forgotten within 2 s without a backlog, and viewers who join before any load has tested a link are
admitted against its configured cap.

The tests are `DedicatedLinkTest.KeepsAReducedCapacityOnlyWhileTheStreamIsQuiet` and
`SharedLinkTest.KeepsAReducedCapacityThroughABreak`. The script passes, also with slow edges and with a still picture.
