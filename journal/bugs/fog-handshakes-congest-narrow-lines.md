# A browser's handshakes with 20 fog nodes congested a narrow line, so it skipped and was lowered.

Status: fixed. Area: Delivery.

**Found by** the simulator: `national-match-day.toml` on 16 sites broke `join_overtook_lowered_player` 38 times.

**Cause.** After a join or a switch, a browser opened all its fog connections at once, while it was still catching up. Their handshakes
deliver about 30 kB, and more once the queue delays them into retransmissions. The player cannot see those bytes, so `LinkEstimator`
took the line for slower. The resulting switch started another 20 handshakes.

**Fix.** On a measured line, a browser asks for one ticket per 125 kbps, at least four, and asks again once those nodes deliver. Direct
stripes replace the rest meanwhile. If edges refuse them, it connects to all nodes at once.

| Browsers | Seeds | Skips | `rendition_lowered` | `below_entitlement` | `join_overtook_lowered_player` |
|---|---|---|---|---|---|
| 100 on 0.25 to 1.6 Mbps, with batches of at least two | 3 | 401 to 166 | 31 to 0 | 28 to 0 | 1 to 0 |
| 80 on 150 to 350 kbps, with a queue of 1 s | 8 | 7,366 to 6,311 | 108 to 54 | 50 to 3 | 11 to 2 |
| 80 on 1.5 to 1.9 Mbps, at the full bitrate | 4 | 66 to 2 | 0 | 0 | 0 |

The second row [has further causes](control-traffic-lowers-narrow-lines.md). In another run, the handshakes still lowered a viewer on 1.53 Mbps, which barely
carries its rendition. It skipped 33 chunks after the next raise.

**Cost.** A browser below 2.5 Mbps takes direct stripes for some seconds. The nearly saturated edges of the second row admitted 784
of 800 viewers instead of 792.

**What failed.** Batches of two left 5,798 skips there, but admitted only 764. Deferring the search until the player had caught up, and
a pause between batches, changed nothing. Keeping the estimate during handshakes ended the lowering, but caused 8% more skips.

**Test.** `test_handshakes_with_fog_nodes_lower_no_browser`.
