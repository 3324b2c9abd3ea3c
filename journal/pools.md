# Which nodes share a pool, and which of them a player gets

## Problem

Geographic pools keep traffic local, which ISPs care about. But a 5% cut is then all the fog of a few pools,
and demand is skewed. Hashing over the country evens both out and sends nearly everything across sites.

## Pool policy

`regions.toml` has 32 sites, skewed demand and a cut that takes 1.6 sites. Simulator, `--bitrate-scale 0.1`,
`region_size=8`, seed 101, bound 15,204:

| `pool_policy` | Carried | Skip-free | p99 / worst window, ms | Cross-site |
|---|---|---|---|---|
| `hashed` | 14,398 | 100% | 1,369 / 1,607 | 93% |
| `regional` | 10,836 | 100% | 1,268 / 1,575 | 71% |
| `geographic` | 14,073 | 98.3% | 1,736 / 2,656 | 34% |

Hashed is the default, since carried viewers come first. Geographic does better than we expected, because a
player's second to fourth sites are hashed and lend it their reserve: it loses 2.3%, has some skips in the cut,
and cuts cross-site traffic by nearly two thirds. An operator who pays for transit may prefer it.

Regional was meant as the compromise and is the worst. All four of a player's sites are in its region, so a
busy region cannot borrow from an idle one. It would need one national site among the four.

With the four sites of `final.toml`, geographic carries the same 3,627, at a p99 of 369 ms instead of 282.

## Edges and schedulers are hashed separately

If a player used the edge of its pool's site, a cut that takes 8 of that pool's 100 nodes would land on one
edge with a reserve for 5. With independent rankings each edge's players are a sample of all pools, so the
edges' losses are nearly equal before any lending. We did not build the other form.

## Preferring the player's own site inside a pool

| `prefer_same_site` | `final.toml`: carried, p99, cross-site | `beyond-reserve.toml`: skip-free, seeds 101 and 102 |
|---|---|---|
| `true` | 3,628, 282 ms, 23% | 86.1%, 83.4% |
| `false` | 3,627, 288 ms, 75% | 53.2%, 59.3% |

[beyond-the-reserve.md](beyond-the-reserve.md) explains the second column. The gain shrinks as sites multiply,
because a hashed pool then has few nodes at any one site: 93% of the traffic crosses sites with 32 of them.
Ranking nodes by distance rather than by equality of site is the next step.
