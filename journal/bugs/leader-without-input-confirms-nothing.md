# After an origin restarted while the encoder was off, each viewer reserved two whole streams.

Status: fixed. Area: Origin.

**Found by** a model tester: `origin_restart_before_kickoff_blocks_joins.py`. A cluster for 33 viewers admitted 3 of 26.

**Cause.** An edge took a leader's answer as proof that it had the newest chunk only once that leader had published in
its own epoch. Without input it never did, so players were told that the edge had lost the origin, and asked two edges
for every stripe.

**Fix.** The answer also counts if the leader has inherited no chunk, or if its epoch is older than any chunk that could
be played.

My first version took that shortcut for a leader with input too, which its first chunk makes unnecessary. That changed
the timing of every live failover, and two saved schedules then failed: `random-7` with `no_edge_asked` for a player that
was admitted during the outage, and `ladder-99` with `below_entitlement`. The shortcut now applies only without input, and
both pass again. I did not trace those two failures, which may be latent faults of the player.

**Test.** `PublishedChainTest.NewLeaderWithoutInputConfirmsAnEdgesLatestChunk`. The script passes.
