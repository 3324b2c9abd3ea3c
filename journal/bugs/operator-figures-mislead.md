# The operations page, `status` and the bench summary had misleading figures.

Status: fixed. Area: Operation.

**Found by** a model tester. They showed 0 viewers per track without edges, a reserve warning without a stream, two skip
counts, "TypeError", "-%", and an edge peak above its plot. The tutorial expected edge repairs for a loss that parity
covers.

**Cause.** Unknown values defaulted to 0, and labels omitted the period or the population.

**Fix.** Dashes, complete labels and plain messages.

**Test.** `ClusterProblemsTest.StoppedStreamNeedsNoReserve`, `ViewersOfATrackAreUnknownWithoutEdges`, and
`test_page_withdraws_its_figures_until_the_dashboard_returns`. The labels have no test.
