# Which nodes share a pool, and which of them a player gets

## Problem

Hashed pools sent 94% of the bytes across 300 sites, and knew no ISPs. Geographic pools were local, but lost viewers
and skipped in a regional cut ([the first design](#the-first-design)).

The geographic policy had made two things local at once: the scheduler, which decides 95% of the bytes, and the edge,
which holds the reserve. Only the first needs to be. `local` keeps a pool per site and leaves the edges hashed, so a
site without fog spreads its players over every edge, with no coordination. [home-location.md](home-location.md) covers
how a home learns its site.

All figures are from the simulator with seed 11 and `--bitrate-scale 0.1`, unless stated. Admission and repair were
rewritten at the same time, so compare figures only within a table.

## Result

| Scenario | Policy | Carried, of the bound | Skip-free | Cross-site | Cross-ISP |
|---|---|---|---|---|---|
| `country.toml`, seeds 31 to 33 | `local` | 94.8% | 100% | 6.9% to 7.7% | 8.8% to 9.7% |
| The same on sockets, 12 hosts, seeds 24 to 26 | `local` | 94.8% | 100% | 6.9% to 7.7% | 9.2% to 9.8% |
| `regions.toml` | `local` | 94.7% | 100% | 30.8% | |
| | The earlier `hashed` | 94.7% | 100% | 92.4% | |
| | The earlier `geographic` | 93.2% | 98.0% | 32.7% | |

The socket runs used the load buckets of [Cost per join](#cost-per-join). Seeds 21 to 23 were discarded, because another job
overloaded one host. In `regions.toml` the geography allows no less than 25.5%, if each player also used its own site's edge.

At the full bitrate, locality gains little delay, and can lose some:

| p99 / worst window, ms | Seed | `local` | `hashed` |
|---|---|---|---|
| `country.toml`, `--scale 0.25` | 11 | 289 | 296 |
| | 33 | 361 / 400 | 372 / 412 |
| `final.toml`, where both carry the same | 11 | 303 / 423 | 291 / 302 |
| | 31 | 337 / 369 | 341 / 370 |

Seeds 31 and 33 ran on a later build, whose delay is higher under both policies once the pools fill. We suspect the changes to
retransmission, but did not bisect. The 423 ms were a burst of retransmissions at the nodes that returned after the cut, whose
cause we did not find.

## Lending

[Lending nodes](lending-nodes.md) has since replaced the referrals of this section. Its rule for the surplus remains.

A player used to try three more hashed pools. On 300 small pools (`national.toml`, `--scale 0.02`) that left 6.4% of the
slots unused, and 19,939 players were watching. Schedulers now poll each other and name lenders: no slot stayed unused,
and 21,165 were watching.

The question is which slots to lend, since an early borrower can take what a later local player needs, who then borrows in
turn. We considered counting each pool's lent slots and projecting its own demand, but a scheduler does not learn who
leaves. The rule needs no count: lend while the pool is less utilized than the country. A pool with *r* times the mean
demand per slot then lends at most (1 - *r*) *u* at a national utilization *u*, which is below its final surplus of 1 - *r*.
On `regions.toml`, 26.6% of the fog bytes cross sites, which is about the least that the geography allows. Displacing
borrowers was therefore not built.

Polling all pairs was chosen over gossip: it is 200 messages a second for each scheduler, and it also measures distance.

| `fog-rich.toml`, `--scale 0.25`, full bitrate | p99, ms | Cross-site |
|---|---|---|
| Hashed pools | 235 | 72.8% |
| Local pools; the players of a full pool get no extras | 246 | 16.3% |
| Pools under 80% also lend extras (chosen) | 231 | 17.0% |

## Small ISPs

A player takes one slot for each stripe of a node, so an ISP with *n* nodes at a site supplies at most *n* of its players' 20
stripes. `min_local_slots_per_feed` gives such nodes further stripes. `country.toml` has 50 nodes per ISP and site on average.

| `--scale` | `min_local_slots_per_feed` | Carried | Skip-free | p99, ms | Cross-ISP |
|---|---|---|---|---|---|
| 0.5 | 0 | 18,008 | 100% | 1,376 | 18.1% |
| | 40 | 17,990 | 100% | 1,441 | 13.9% |
| 0.25 | 0 | 9,001 | 100% | 1,444 | 37.7% |
| | 60 | 8,979 | 99.97% | 1,504 | 28.6% |
| | 40 | 8,955 | 99.91% | 1,578 | 23.1% |
| | 20 | 8,939 | 99.88% | 1,579 | 20.6% |

It is off by default: viewers and delay come first, and a real site has 4,000 nodes.

## NAT types and ISPs

Taking the hardest nodes first would send a player to another ISP while its own has free easy nodes. Taking the own ISP
first could use up the nodes that phones need. So the ISP goes first only while the easy nodes are emptier than the harder
ones. Only unit tests cover that rule, since no scenario that we ran has both several ISPs and several NAT types. In
`real-final.toml` at the full bitrate, 85% of the phones and 88% of the laptops are admitted, and under 0.7% of the slots of
the full system are idle.

After a search has fallen short everywhere, nodes that the player already uses get further stripes, if each has 8 free slots.
The first form also widened a node that had just returned, which other players were about to fill. On the full system
it had 438 to 469 feeds for 400 nodes; without that, 423 to 454.

## The national reserve at 300 sites

`national-blackout.toml` kills every scheduler, and then 5% of the fog in whole sites.

| `--scale` | Streams per edge | Policy | Skip-free |
|---|---|---|---|
| 1 | 25 | `local` | 100% |
| 0.53 | 13 | `local` | 99.7% |
| 0.3 | 7 | `local` | 97.3% to 98.7% over three builds |
| 0.3 | 7 | `hashed` | 100% |

This is the price of locality: a few players lose all 20 stripes, instead of many losing one, and that is too coarse for an edge of
7 streams. A real edge has 4,000. Experiments at `--scale 0.3`, from 98.7%, none of them kept:

| Change | Skip-free |
|---|---|
| Large repairs rotate over the player's four edges | 98.6% |
| Edges refuse ordinary grants at a quarter of the backlog budget | 99.0% |
| That, and large repairs at half of it | 99.3% |

The last two change how every short fault is handled, and we did not run those scenarios with them.

A player whose edges all refused used to skip for two deadlines before it followed a referral. It now follows the last refusal's.
We expected that to fix the small edges, and it did not (97.3% against 97.8%): their skips come from backlog, not refusals. It helps
where edges are unequal. With half of 20 edges dead and a 10% cut at the full bitrate, the players that skipped in seeds 1 to 4 fell
from 0, 1, 1 and 12 of 500 to 0, 0, 0 and 7. At a tenth of the bitrate it made no difference (107 against 110 in all).

Skips and saturation were already relayed beyond an edge's eight neighbors, but refusals of admitted players were not. They are
now, and in a unit test with 300 edges either reaches all within 1 s.

Locality helps beyond the reserve, for the same reason that it hurts small edges. In `beyond-reserve.toml` at `--scale 0.25` and the
full bitrate, seeds 12 and 13, 85% and 88% are skip-free, against 72% and 68% with hashed pools.

## Cost per join

`matching_benchmark`, microseconds for one join's 22 tickets in a pool that is 40% to 50% full, on an AMD EPYC virtual machine:

| Nodes in the pool | 250 | 1,000 | 4,000 | 16,000 | 64,000 |
|---|---|---|---|---|---|
| Ordered sets | 30 | 36 | 53 | 57 | 64 |
| Skipping unchanged keys, with insertion hints (chosen) | 17 | 21 | 44 | 39 | 45 |
| Load buckets | 4 | 6 | 5 | 20 | 20 |

The timings are noisy. A pool 256 times as large costs under three times as much.

Buckets are the fastest, but change the order among equally loaded nodes, and 4 of the 42 saved fault schedules then failed. The
order should not matter, so we suspect latent faults outside the matcher. Buckets are worth another try once those are found.
[load-buckets.patch](load-buckets.patch) has them. They can gain little in `make bench`, where the matcher takes
[4 to 5%](data-plane-speed.md#profiles-and-changes) of a scheduler's time.

## The first design

### Three policies

`regions.toml` has 32 sites, skewed demand and a cut that takes 1.6 sites. Simulator, `--bitrate-scale 0.1`,
`region_size=8`, seed 101, bound 15,204:

| `pool_policy` | Carried | Skip-free | p99 / worst window, ms | Cross-site |
|---|---|---|---|---|
| `hashed` | 14,398 | 100% | 1,369 / 1,607 | 93% |
| `regional` | 10,836 | 100% | 1,268 / 1,575 | 71% |
| `geographic` | 14,073 | 98.3% | 1,736 / 2,656 | 34% |

Hashed became the default, since carried viewers come first. Geographic does better than we expected, because a
player's second to fourth sites are hashed and lend it their reserve: it loses 2.3%, has some skips in the cut,
and cuts cross-site traffic by nearly two thirds. An operator who pays for transit may prefer it.

Regional was meant as the compromise and is the worst. All four of a player's sites are in its region, so a
busy region cannot borrow from an idle one. It would need one national site among the four.

With the four sites of `final.toml`, geographic carries the same 3,627, at a p99 of 369 ms instead of 282.

### Edges and schedulers are hashed separately

If a player used the edge of its pool's site, a cut that takes 8 of that pool's 100 nodes would land on one
edge with a reserve for 5. With independent rankings each edge's players are a sample of all pools, so the
edges' losses are nearly equal before any lending. We did not build the other form.

### Preferring the player's own site inside a pool

| `prefer_same_site` | `final.toml`: carried, p99, cross-site | `beyond-reserve.toml`: skip-free, seeds 101 and 102 |
|---|---|---|
| `true` | 3,628, 282 ms, 23% | 86.1%, 83.4% |
| `false` | 3,627, 288 ms, 75% | 53.2%, 59.3% |

[beyond-the-reserve.md](beyond-the-reserve.md) explains the second column. The gain shrinks as sites multiply,
because a hashed pool then has few nodes at any one site: 93% of the traffic crosses sites with 32 of them.
