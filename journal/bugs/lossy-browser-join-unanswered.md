# A browser that loses 30% of its packets can wait more than 5 s for an answer to its join.

Status: open. Area: Ingest and players.

**Found by** the simulator: `join_unanswered` in 4 of 500 severe schedules.

**Cause.** In all four schedules that I traced, edges restart while the browser waits. It notices only at its next poll,
and then repeats the WebRTC handshake, whose lost steps the browser retries with a doubling interval.

**Fix.** None. A WebSocket that races the handshake does not suffice. In the saved schedule that race already runs, to all
eight edges, and the first answer comes 5.2 s after they return: a connection needs six round trips of 400 ms, and most
round trips lose a packet.

Schedule 9700537 began to fail with `6d572da3`, but is no regression: with the seeds 1 to 20, 28 joins are unanswered both before
and after (in 15 and 16 runs). Its waits of 11 to 15 s include the edges' outages. In the longest, the edges are up for 5.3 s,
down for 5 s and up for 5.1 s, and the browser must reconnect in both periods.

**A second cause.** A player that one edge has denied waits for up to 8 s before it asks that edge again, but keeps asking the others.
If those are down or drop its handshakes, its requests stay unanswered for over 5 s, although the viewer has the denial. A shorter
backoff would only add handshakes of denied viewers, and asking no other edge would let one edge with a wrong clock deny a viewer.

**Test.** `scenarios/known-bugs/random-9601637.toml` and `random-100062086.toml` are expected to fail.
