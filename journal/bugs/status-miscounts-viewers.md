# `status` counts absent, stalled and waiting viewers wrongly

Status: fixed. Area: Operations.

Model testers saw 10 playing 14 s after 6 had crashed, 6 playing while 4 had no stream, 22 waiting of 10, and none waiting outside the
rollout. `report` had 58 viewers with skips of 10.

**Cause.** `status` summed leases and queue entries, and guessed a stall for a whole edge. Several edges each took themselves for a player's first.

**Fix.** It sums the meter's states. The player names the [one edge](../one-count.md#counting-a-viewer-once) that counts it, and reports its first
skip of a match once.

**Tests.** `LeasesOfAbsentPlayersAndEntriesOfQueuesAreNoViewers`, `CountsTheViewersOfOneStoppedStreamAsStalled`, `SessionCountTest`,
`test_all_views_have_the_players_plays_and_skips`.
