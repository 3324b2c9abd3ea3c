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

## Releasing useless stripes

In a 35% cut, 47% of the players played while the supply would carry 72%: starved players kept fog stripes that
were useless to them. If starved players lack d stripes each, the stripes of d/20 of them complete the others. So
each leaves its nodes with that probability, and draws again after every search, which needs no coordination and
converges within about 2 s. The player leaves by itself, so no node revokes anything. A player without stripes
asks only for all 20, or the freed slots would trickle to those who can use them least.

Half of `final.toml`, 1,813 admitted, seed 1. The power's return after 20 s changes neither figure, and the last
skip is then within 1 s of where it was before.

| Cut | Playing 15 s later: before | With release | Carried: before | With release | With all steps below | Bound |
|---|---|---|---|---|---|---|
| 10% | 85% | 96% | 1,532 | 1,536 | 1,712 | 1,811 |
| 20% | 72% | 86% | 1,291 | 1,337 | 1,486 | 1,632 |
| 35% | 47% | 72% | 787 | 994 | 1,132 | 1,363 |
| 50% | 35% | 58% | 586 | 744 | 845 | 1,095 |

We had expected that release would make nobody skip-free, and at first it hardly did. The cause was not its speed:
most players were complete before their deadline, but repaired their gap as catch-up, which a full edge never sends.

| Step, each on top of the last | Carried at 10% | At 20% | `stress/late-losses.toml` |
|---|---|---|---|
| Release | 1,536 | 1,337 | 1,712 |
| A player restored before its first skip repairs at full priority | 1,713 | 1,426 | 1,625, and only 28% skip-free |
| Repair timeouts include the edge's queue delay | 1,710 | 1,460 | 1,785 |
| The first draw is at the refusal, not after the next search | 1,712 | 1,486 | 1,794, and `timeliness` holds |

The second row exposed an instability. With a backlog, players repeat requests whose answers are on the way, and
14,000 repairs per second became 19,000. On a full edge the backlog then grew for 15 s, to 1.3 s.
`late-losses.toml` sits at the 1% limit: with seed 2 it carries 1,792 and breaks `timeliness` in five windows.

These gained nothing, or under 2% on some runs and less on others, and were dropped: twice or half the probability,
or its square; searches every 0.2 or 0.4 s; a heartbeat as soon as a full node has a free slot; withholding grants
from a backlog of 0.1 s instead of 0.4 s; withdrawing provisional grants to drain a backlog.

`beyond-reserve.toml`, seeds 101 to 103: 3,125, 3,025 and 3,035 carried before; 3,242, 3,230 and 3,201 after.

The costs: a player that would have been completed a moment later may release and skip. That happened to 1 of 273
in one of three seeds of `stress/fat-nodes.toml`, and a lossy system at its limit was 98.4% skip-free instead of
99.4%. Release does not help in a pool so small that the starved players all hold the same nodes.
