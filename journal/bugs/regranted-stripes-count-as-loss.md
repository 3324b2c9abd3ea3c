# A viewer of lossy fog nodes was lowered for a slow line

Status: fixed. Area: Delivery.

`SlowLineTest.LossyFogNodesAreNoSlowLine` began to fail after an unrelated change that added a few bytes to the polls of
edges. With other seeds for its losses, 3 of 24 runs failed.

In each, the edge had refused the packet train, and the player then took lost direct stripes as proof of a policed line.
None had been lost: the chunks between two grants of a stripe counted as a gap. The link meter now forgets a direct
stripe while no edge grants it. All 24 seeds pass, and the test is unchanged.
