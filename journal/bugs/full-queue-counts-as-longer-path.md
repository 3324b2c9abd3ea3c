# A fog node stops yielding once a TCP upload has filled a deep queue

Status: fixed. Area: Delivery.

CI found it: `test_fog_node_leaves_the_link_to_a_tcp_upload` measured 0.86 Mbps where 0.8 is allowed. With each delay sample
printed, the test failed in 2 of 36 runs, and the others were spread from 0.10 to 0.73 Mbps. We had judged the
[previous remedy](../delay-spikes.md) by its failures, and a later change of the estimator by one run. The spread would have shown the fault.

There were two causes.

- Slow start fills the queue of 2 s within about 3 s. The delay of a full queue is constant, and a pause does not change it. The node's test
  therefore took it for a longer path, subtracted it from later samples, and restored the estimate: from 0.6 to 1.4 Mbps in one trace. In
  another, TCP's bursts left the delay constant for just the 75 ms of a test, and the subtraction made the next delivery rate four times too high.
- The pacing rate was at least 45% of the delivery rate, which is as old as the queue is long. TCP had doubled its share since.

A longer path is one step. The estimator now adds up the growth of the delay, with at most 50 ms for each sample and with every decrease in
full, so that neither a step nor jitter counts. At 300 ms the delay is a queue without a test, until it falls below the level at which that happened.
A first version waited for a total delay below 300 ms. A model tester noticed that an earlier step of the path could prevent that for minutes.
The pacing rate follows the queue's length without the floor of 45%. That cannot leave the link idle: after one feedback delay, the same
fraction of the queue is left. Only the absolute floor for control traffic remains.

Afterwards 36 runs measured 0.07 to 0.21 Mbps. The cost: if the uplink's path grows by over 300 ms while such a queue stands, the node
yields until its delay baseline has adapted.

Tests: `SharedLinkTest.KeepsYieldingAfterAnotherFlowHasFilledADeepQueue`, `StopsYieldingAfterADeepQueueOnAPathThatHadBecomeLonger`
and `SendsUnderAQuarterOfItsCapacityIntoADeepQueue`.
