# An edge's death stopped all joins for 12 s if a few viewers skipped

Status: fixed. Area: Delivery.

**Found by** a model tester, with one of ten viewers skipping on its own line.

**Cause.** Every silent neighbor counted as possibly saturated for 10 s, because its reports might be lost in its queue.

**Fix.** An edge that loses its packets, or is partitioned, also misses the replies to its own requests. It now counts
itself as saturated if most of its neighbors (at least two) fall silent, or one neighbor and the origins. The origins
relay that. A silent neighbor is suspected only if its last report was delayed.

**Cost.** An edge of version 0.2.0 does not report itself so. If it is partitioned and cannot measure its saturation,
newer edges go on admitting.

**Test.** `HeadroomExchangeTest.ADeadNeighborAndOneSkippingViewerAreNoOverload`.
