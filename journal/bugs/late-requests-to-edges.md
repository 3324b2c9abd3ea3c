# Under severe faults, a player still skips some chunks for which it had not asked two edges in time.

Status: open. Area: Ingest and players.

**Found by** the simulator: `no_second_edge_asked`, `no_edge_asked` and `too_few_stripes_asked`, in 1 to 2% of the severe
schedules.

**Cause.** [Dead standby edges](dead-standby-edges.md), [a keyframe's age](first-chunks-after-a-switch.md) and
[wrong deadlines](player-misdates-chunks.md) are fixed, and so are [a browser's late handshake](second-edge-handshake-behind-first-chunks.md)
and [an outdated decline](earlier-decline-admits-old-keyframe.md). These remain:

- The handshake with a further edge can still outlast the deadline, if the second edge has failed or the queue is full.
- The second edge is much farther than the home edge (12000215), or a slow origin or edge misdates the chunk (12000417, 12001450).
  These were read from traces, and not confirmed by a change.
- A player without video takes an offer of any age after 4 s. On a TCP connection with a long queue, the first chunks of
  the new rendition are then too old to request (9700343).
- An origin publishes each chunk 1.6 s late, and the player still gives a new one its usual time to arrive (11000130).
- After a readmission, the player counts stripes that the checker does not (9801085). Which is right was not established.

**Fix.** None for these. Declining old offers strands the viewer, so that case needs an offer of a future keyframe.

**Test.** `random-810133.toml` and `random-9700343.toml` in `scenarios/known-bugs/` are expected to fail.
