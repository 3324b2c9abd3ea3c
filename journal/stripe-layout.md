# Stripes per node, parity, redundancy and chunk length

Each row changes one setting from the defaults, so it shows that setting's gain by itself. All are
full-size simulator runs with seed 101 at c816c73, for example
`tools/run_scenarios.py final,stripes_per_node=18 --seeds 101`. The simulator is deterministic, and
three seeds of the default differ by 1 player and 4 ms at p99.

## `final.toml`

| Setting | Carried | p99 / worst window, ms | Edge share | Cross-site |
|---|---|---|---|---|
| Defaults | 3,628 | 282 / 295 | 4.8% | 23% |
| `stripes_per_node=18` | 280 | 227 / 418 | 119% | 42% |
| `stripes_per_node=2` | 3,608 | 283 / 295 | 5.1% | 23% |
| `parity_stripes=false` | 3,618 | 295 / 328 | 5.0% | 35% |
| `max_extra_stripes=0` | 3,627 | 289 / 318 | 4.9% | 21% |
| `repair_from_fog=false` | 3,628 | 282 / 294 | 4.8% | 23% |
| `datagrams_per_stripe=2` | 3,618 | 398 / 414 | 4.9% | 23% |
| 18 plain stripes and `fog_loss_reserve=0` | 1,549; breaks `timeliness` | 1,520 / ∞ | 27% | 18% |
| No fog (`edges-alone.toml`) | 376 | 269 / 431 | 104% | 72% |

## `fog-rich.toml`, where all 2,800 are carried

| Setting | p99 / worst window, ms | Edge share |
|---|---|---|
| Defaults | 223 / 241 | 1.0% |
| `parity_stripes=false`, which also rules out extras | 295 / 329 | 1.7% |
| `max_extra_stripes=0` | 280 / 308 | 1.6% |
| `repair_from_fog=false` | 223 / 227 | 1.0% |
| Both of the last two | 269 / 280 | 1.8% |
| `datagrams_per_stripe=2` | 329 / 367 | 1.1% |

## What we conclude

**Width is nearly everything.** Each further stripe per node costs 20 players, and 18 leave the edges
nothing for a reserve. With 18 stripes the fog is worse than no fog at all. The default, 0, gives a node
one stripe unless it is so large a share of its pool that every player needs several from it: 20 nodes of
200 Mbps could otherwise not fill their uplinks.

**Parity adds little capacity**, as the shard model predicted: 10 players. It matters elsewhere. With plain
stripes a player needs one particular node for each index, which raises cross-site traffic by half, and
beyond the reserve 80% and 74% stay skip-free instead of 86% and 83%.

**Extras are for delay.** They take 57 ms off the p99 and a third off the edges' traffic while fog is idle,
and vanish without cost when it is not.

**Repair from fog was a wrong guess.** We expected it to matter. With extras there is little left to repair,
and full nodes have nothing to repair with. Without extras it saves 0.2 points of edge share and costs 11 ms,
because a dropper drops the retransmission too. It stays on for the case that extras do not cover: a pool
that is nearly but not quite full.

**Short chunks win for the viewer.** Two datagrams per stripe add 116 ms, and lose 10 players because one lost
packet then costs two to repair. They save a third of a fog node's and a player's CPU time
([data-plane-speed.md](data-plane-speed.md)), which is the reason to switch on very weak routers.

## A spare stripe from the edges' idle reserve

The reserve is about one stripe per player, and idle until a cut. The shard model predicted that sending it as
parity takes a third off the p99. A prototype had each edge send one parity stripe of the newest chunk, after
everything else, to its players without fog extras. Players need no change, since they never rely on it.
Simulator, `--scale 0.15`, seed 7; the same players were carried:

| Scenario | Spare stripe | p50 / p99 / worst window, ms | Edge share |
|---|---|---|---|
| `final` | No | 197 / 300 / 313 | 5.2% |
| | Yes | 194 / 295 / 316 | 7.9% |
| `final-provisioned` | No | 189 / 295 / 310 | 2.8% |
| | Yes | 185 / 284 / 304 | 5.2% |

It gains 5 to 11 ms for half as much again, or nearly twice, the edges' traffic, and was not kept. Our reading:
the model had a constant bitrate, whereas here the tail is the backlog that each keyframe leaves on every full
fog node at once, which one stripe cannot cover.
