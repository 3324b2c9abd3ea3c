# When the cut is larger than the reserve

## Problem

`beyond-reserve.toml` takes 15% of the fog from a full system. The edges can replace about a third of
that. A player that lacks one stripe plays nothing, so sharing the shortfall ruins everyone.

## What the arithmetic allowed

With 3,600 players and stripes spread evenly, losses are binomial with a mean of 3. Completing the
smallest losses first gives 58% skip-free if the 170 edge-only players keep their stripes, and 79% if they
lose them. The target is 65%, and the contract forbids taking needed stripes.

The way out is that the edges' total need does not depend on how losses are spread, but the number of
untouched players does. Preferring nodes at the player's own site concentrates a regional cut on that
region's players. It also lowers cross-site traffic, which was its first purpose. Within a site, the limit
of three stripes per failure domain still spreads small cuts.

## Steps

| Version | Scale | Skip-free |
|---|---|---|
| First: refused players keep requesting repairs until all edges have refused twice | 0.25 | 40.7% |
| Repairs stop at the first refusal; a responsive edge is not bypassed; catch-up is never promoted | 1 | 85.9% |

The two rows also differ in scale. At 0.25 a pool has 25 nodes and a player takes 20 of them, so there is
no locality. In the first version, repairs for players that were about to be starved built a backlog of a
second, and at the power's return restored players asked for 269,000 stripes per second.

Each setting by itself, at full size in the simulator:

| Setting | Skip-free, seed 101 | Seed 102 |
|---|---|---|
| Defaults | 86.1% | 83.4% |
| `smallest_deficit_first=false` | 83.4% | 79.9% |
| `parity_stripes=false` | 80.5% | 74.4% |
| `prefer_same_site=false` | 53.2% | 59.3% |

Locality is worth 27 points and the withdrawal of grants only 3, so most of the gain comes from the
scheduler, before any cut.

## Withdrawing a grant

A cut unfolds over seconds, so the first orphans are served before the edge knows that it will run out.
Smallest-deficit-first therefore needs to take stripes back. A grant that replaces lost stripes is
provisional for 3 s; stripes held since admission are not. The independent check accepts this as a deferred
refusal.

An edge that loses capacity asks players to move, and withdraws older grants only once its backlog is half
the deadline. By the letter that revokes a needed stripe. The alternative is that every player who needs
anything from that edge misses the deadline.

## A slightly corrupt node

With 20 large nodes at 15 Mbps, one corrupted 1% of its stripes. All its players replaced it with direct
stripes, which used up the reserve, and the next 5% cut starved 70 of 287. A source that corrupts under 30%
or loses under 70% is now replaced only from capacity that admission could also use. All 287 were carried.

## Not built

In a 35% cut at 0.3 of the size, 32% of the players played while the supply would carry 75%. Starved
players keep fog stripes that are useless to them. If some gave theirs up, most of the others would be
complete within seconds. That would not make anyone skip-free, it needs all-or-nothing assignments, and
the design promises that starved players keep their stripes. It is the next thing to try.
