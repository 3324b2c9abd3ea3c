# Players skipped up to 0.4 s early if an origin failed over while an edge's outgoing packets were delayed by 0.8 s.

Status: fixed. Area: Delivery.

**Found by** the simulator: `skip_before_deadline` in schedule 13000221. The skips are logged. With the seeds 1 to 20, 18 runs have
65 such skips, both before `6d572da3` and at `c1262e24`.

**Cause.** Each epoch has its own clock. `OriginClient::handle_status` assumes that a reading took half the RTT to arrive. After
seconds of one-way delay that is 400 ms, although the reply took a few. The previous epoch keeps its exact reading, but a new epoch has
no other, so the edge's clock is up to 400 ms ahead. The edge knew the uncertainty and kept chunks that much longer, but
`EdgeStatus::stream_time` did not carry it. A player whose first reply of the epoch came from that edge skipped by the wrong clock.

**First attempt.** We limited the assumed transit time to half the link's minimum RTT. With the seeds 1 to 6, early skips fell from 19 to 0,
and skips after late requests from 105 to 83. With the delay on the origins' packets instead, the latter rose from 2 to 7, because the
limit moves the error to the other direction.

**Fix.** `EdgeStatus::clock_uncertainty` adds to the player's clock error, which delays its skips and advances its requests. A more exact
edge's reply replaces the sample, also over a longer path. With the seeds 101,200,001 to 101,200,006, early skips fell from 77 to 0.
The schedule still has late requests, mostly for the new epoch's first chunk: 16 in those runs, and 18 before.

We first sent the uncertainty in every status. That costs 4 bytes and delays every skip by half the RTT to the origin, and two tests of a full
edge and of a narrow line each lost one more chunk or viewer. The edge now omits an uncertainty of up to 20 ms, so an undisturbed cluster with near origins is unchanged.
A one-way delay under 40 ms at a failover can therefore still advance a skip by up to 20 ms.

We also considered dating a status by `OriginStatus::origin_time`, with an offset for each origin that outlives epochs. It does not cover
an origin or an edge that restarts during the delay, and was not built.

**Tests.** `SkipWaitsOutTheUncertaintyOfTheEdgesClock` and `ExactClockOverALongerPathReplacesAnUncertainOne` in `LateRequestTest`.
