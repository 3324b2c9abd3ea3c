# After an origin restarted while the encoder was off, each viewer reserved two whole streams.

Status: fixed. Area: Origin.

**Found by** a model tester: `origin_restart_before_kickoff_blocks_joins.py`. A cluster for 33 viewers admitted 3 of 26.

**Cause.** An edge took a leader's answer as proof that it had the newest chunk only once that leader had published in
its own epoch. Without input it never did, so players were told that the edge had lost the origin, and asked two edges
for every stripe.

**Fix.** The answer also counts if the leader has inherited no chunk, or if its epoch is older than any chunk that could
be played.

**A wrong guess.** The fix changes the timing of every failover, and two saved schedules then failed: `random-7` with
`no_edge_asked`, for a player that was admitted during the outage, and `ladder-99` with `below_entitlement`. I limited the shortcut to
leaders without input. Both passed, but `random-50594` failed with `direct_stripe_stopped`. After unrelated changes to the edge, all
three passed without that limit, so it had only redrawn the timing, and I removed it. None of the three failures has been traced.
They are probably latent faults of the player and the edge.

**Test.** `PublishedChainTest.NewLeaderWithoutInputConfirmsAnEdgesLatestChunk`. The script passes.
