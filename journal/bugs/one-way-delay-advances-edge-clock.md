# Players skip up to 0.4 s early if an origin fails over while an edge's outgoing packets are delayed by 0.8 s.

Status: open. Area: Delivery.

**Found by** the simulator: `skip_before_deadline` in schedule 13000221. The skips are logged. With the seeds 1 to 20, 18 runs have
65 such skips, both before `6d572da3` and at `c1262e24`.

**Cause.** Each epoch has its own clock. `OriginClient::handle_status` assumes that a reading took half the RTT to arrive. After
seconds of one-way delay that is 400 ms, although the reply took a few. The previous epoch keeps its exact reading, but a new epoch has
no other, so the edge's clock is up to 400 ms ahead. The edge knows the uncertainty and keeps chunks that much longer, but
`EdgeStatus::stream_time` does not carry it. A player whose first reply of the epoch comes from that edge skips by the wrong clock.

**Attempt.** We limited the assumed transit time to half the link's minimum RTT. With the seeds 1 to 6, early skips fell from 19 to 0,
and skips after late requests from 105 to 83. With the delay on the origins' packets instead, the latter rose from 2 to 7, because the
limit moves the error to the other direction. Origins date their keys and chunks with the same code, and we did not test those
effects, so the change is not included. A fix for both directions needs the uncertainty in `EdgeStatus` and in the player's deadlines.

**Test.** `scenarios/known-bugs/random-13000221.toml` is expected to fail.
