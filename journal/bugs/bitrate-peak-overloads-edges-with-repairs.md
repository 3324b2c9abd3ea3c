# A bitrate peak on a fully raised system overloads the edges with requests.

Status: fixed. Area: Delivery.

**Found by** a model developer while shortening the deferral of repairs: 91% of 600 viewers skipped without any fault. Another saw 33% on three sites of 500,
with the old deferral and a shorter keyframe hold. Neither run skipped so with 0.4.0.

**Cause.** Fog nodes drained the peak's backlog by omitting 4% of their stripes. The edges allowed that by their idle bandwidth, but each omission is a request, and their
cores were full. Late answers caused retries, up to 15 datagrams per viewer and second.

**Fix.** A node omits stripes only for a standing backlog, and an edge whose input waits allows no omission. The two runs then had 0.3 and 0.07%.
[short-repair-delay.md](../short-repair-delay.md) has each part's gain.

**Test.** `BacklogDrainTest`. The edge's part has no test of its own.
