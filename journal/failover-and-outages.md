# What random faults and an independent reader found

The given scenarios passed at or near their first run. The faults below came from seeded random schedules,
from real processes and from the independent check, and none showed in those scenarios.

## Feeds

A quarter of the fog goes silent with its edge. Through the players' repairs, 450 ms of that would take the
other edges 6 s to make up. So a fog node keeps a channel to a standby edge, and after two missed chunks it
takes its feed from both until the first delivers again. The same rule handles a drain and the return of the
preferred edge. The cost is a few duplicate chunks after each pause of the stream.

## The uplink estimator cuts for the wrong reasons

The estimator lowers a fog node's limit when the one-way delay to its edge rises. Each false alarm is worse
than a real queue, because all nodes take it together.

| Trigger | Effect | Fix |
|---|---|---|
| An edge restarts with another clock | 36 to 4 Mbps; skips for 28 s | The baseline is reset with each new channel |
| The only site freezes for 1.5 s, then answers queued updates | 5 of 100 carried | An edge that has stalled sends no timestamp for 250 ms: 100 of 100 |
| The fog nodes' host runs 100 ms late | 23 to 3.5 Gbps on eight machines, with no recovery | Delay that also appears on the way down is subtracted |

Our first fix for the second row only widened the cross-check against the scheduler's delay, which fails when
both servers share a host.

## Players

| Fault | Symptom | Fix |
|---|---|---|
| The first chunk is lost | Due chunks neither played nor logged | The start is fixed at the first keyframe after admission, even if it has expired |
| A pause across an origin failover | The old epoch's last chunks were never logged | Edges name the epoch's predecessor |
| All four of a node's sites are down | 16 of 100 joins never answered | Nodes draw further sites |
| The same, while joining | Up to 7 s, as each change of transport began at the same dead sites | A change of transport draws new sites too: under 3 s |
| Three dead edges in a row | 2 s to reach the fourth | After a second failure the rest are tried together. After the first they are not: with few sites, the handshakes would swamp the survivors |
| A player on TCP loses its edge | It switched transport every 1.5 s, and each time began again at the dead edge | It switches only when every edge is silent |
| The same fix, with a 6 s timeout | UDP blocked mid-stream skipped 68 chunks | A TCP probe beside the silent channels |
| A downlink of 3.5 Mbps | It drew 1.53 times the stream, since replaced sources kept sending | A slow player leaves a silent source at once |
| A round trip of 600 ms | Fog was never used | Timeouts grow with the round trip. [Later changes](requests-before-the-deadline.md) ended their skips at the join |

Of 120 random schedules, 9 broke `skip` or `admission` before these fixes. None ever broke integrity, order,
durability, hop count or the rate cap.

## Quality scores

The first score averaged the last 32 votes. One packet lost on a node's feed makes all 174 of its players vote
alike, and 34 good nodes of 400 were demoted for a moment in one run. The average now spans three receipts from
every player.

A fixed count of accusers cannot work either: if 1% of players accuse all their nodes, a node has up to seven.
Each receipt has one unit of weight, divided among the nodes that it accuses, and a ban takes a tenth of the
node's players. Blanket liars then never reach the threshold, however many they are.
