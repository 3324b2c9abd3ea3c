# A player can skip a chunk whose last stripes arrive on a connection that it has closed.

Status: fixed. Area: Delivery.

**Found by** the simulator: `decodable_chunk_skipped` in 2 of 1,500 schedules.

| Cause | Fix |
|---|---|
| A browser closed a fog node's connection after 2 s of silence. The node's subscriptions last 5 s, so after an outage of 2 s it sent stripes to a closed connection | The browser waits 5 s, whether or not the node needed an introduction |
| A player closed an idle UDP channel, and discarded its key, while the edge still sent direct stripes | It keeps the key, as it did for TCP, if a stripe has arrived within 2 s |

With fog nodes without a NAT, the rule failed in 5 of 24 seeds of schedule 10000117 before the first fix, and in none after it.

**Cost.** A browser reconnects 3 s later to a restarted fog node that has no NAT.

**Wrong guess.** Keeping the key of a channel that the edge has *reset* did not change schedule 10000195. That schedule no longer
failed when we traced the second cause, so only its symptom links it to that cause.

**Test.** `BrowserNetworkTest.ReceivesFromAFogNodeThatResumesWithinTheSubscriptionTimeout`, and `random-10000117.toml` and
`idle-edge-channel.toml` in `scenarios/random/`.
