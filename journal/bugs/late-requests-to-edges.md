# Under severe faults, a player still skips some chunks for which it had not asked two edges in time.

Status: open. Area: Ingest and players.

**Found by** the simulator: `no_second_edge_asked`, `no_edge_asked` and `too_few_stripes_asked`, in 1 to 2% of the severe
schedules.

**Cause.** [Dead standby edges](dead-standby-edges.md), [a keyframe's age](first-chunks-after-a-switch.md) and
[wrong deadlines](player-misdates-chunks.md) are fixed. These remain:

- The handshake with the second edge outlasts the deadline. A browser needs five round trips, which a sudden RTT of 800 ms
  (9600762) or a full queue stretches. That is also the cause in a small cut of `national-match-day.toml` at
  `--bitrate-scale 0.1`, where one chunk occupies a slow line for 0.7 s, and handshakes keep their size.
- A player without video takes an offer of any age after 4 s. On a TCP connection with a long queue, the first chunks of
  the new rendition are then too old to request (9700343).
- An origin publishes each chunk 1.6 s late, and the player still gives a new one its usual time to arrive (11000130).
- After a readmission, the player counts stripes that the checker does not (9801085). Which is right was not established.

**Fix.** None. The first needs a permanent second connection, which would double the edges' WebRTC sessions. Declining
old offers strands the viewer, so the second needs an offer of a future keyframe.

**Test.** `random-9600762.toml` and `random-9700343.toml` in `scenarios/known-bugs/` are expected to fail.
