# A browser that loses 30% of its packets can wait more than 5 s for an answer to its join.

Status: open. Area: Ingest and players.

**Found by** the simulator: `join_unanswered` in 4 of 500 severe schedules.

**Cause.** In all four schedules that I traced, edges restart while the browser waits. It notices only at its next poll,
and then repeats the WebRTC handshake, whose lost steps the browser retries with a doubling interval.

**Fix.** None. A WebSocket that races the handshake does not suffice. In the saved schedule that race already runs, to all
eight edges, and the first answer comes 5.2 s after they return: a connection needs six round trips of 400 ms, and most
round trips lose a packet.

**Test.** `scenarios/known-bugs/random-9601637.toml` is expected to fail.
