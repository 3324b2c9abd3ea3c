# An overloaded edge stopped granted stripes of a low rendition.

Status: fixed. Area: Edges.

**Found by** the [repeat of the large run](../million-viewers.md#the-repeat): 1,203 `direct_stripe_stopped`. A cut of 20% on six simulated sites had two to six.

**Cause.** An edge that lacks CPU time holds small grants, to send up to six chunks in one call. The limit of 290 ms applied only while the track had no queued chunk. In a backlog, only later chunks released the held stripes,
and those of the lowest rendition are 250 ms apart. A hold of 1.25 s after a backlog of 1.3 s exceeds the deadline. This is from the code: no single stripe of the large run was traced.

**Fix.** A track shares a call among only as many chunks as fit into 290 ms. The lowest rendition also [goes first](../regional-cut.md#design).

**Test.** `HoldsTheStripesOfALowRenditionForOneChunkAtMost`.
