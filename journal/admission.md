# Who admits, and against what

## Problem

Every viewer beyond the fog's capacity costs an edge 20 slots, and the same slots are the reserve for
a power cut. Admitting 1% too few loses 36 players; admitting 1% too many starves several hundred,
because a cut spreads the shortfall over everyone who lost a stripe.

## The rule

Options considered:

- **The scheduler admits**, since it knows the free fog slots. Its state is soft, so a restart or a
  split could over-admit, and it does not know whether a player can reach those slots.
- **The edge admits against the fog slots that its feeds report.** Wrong behind NATs, and wrong once
  pools lend to each other.
- **The edge admits against what its own players report** (chosen). Each renewal says how many
  stripes come from fog nodes. A new player counts as 20 edge slots until it has found some, which
  takes about 300 ms. No edge needs to know the fog's capacity, and the rule slows admission by
  itself as the system fills.

We feared that the 20 provisional slots would throttle the surge. They do not: `wait_p99` is about
150 ms, the same as the first answer.

## Where the rest of the bound goes

For `final.toml`, by arithmetic, against 3,801:

| Loss | Players left |
|---|---|
| IP, UDP and stripe headers (37 of 1,400 bytes) and the chunk header and signature | 3,685 |
| Repairs: 0.96% measured, of which 0.57% is the droppers' unused slots | 3,650 |
| Whole slots per node (174 of 174.5), control traffic | 3,639 |
| `edge_margin`, 2% of the edges | 3,631 |

The margin stays. After the cut the edges average 97% of their cap, and a smaller margin would buy
at most 8 players.

`repair_reserve` sets 1% aside even while less is measured. It costs about 24 players when no node
drops anything, and nothing in `final.toml`. Without it, droppers that start after admission has
ended would take half a percent of all stripes out of the reserve
(`scenarios/stress/late-droppers.toml`).

For granting direct stripes the edge uses the median of the last 11 repair samples. A mean would
count the burst after a cut twice: once as repair, and once as the direct stripes that replace it.

## A cut of 5% of the nodes is not 5% of the capacity

A cut takes whole nodes, and may hit large ones. We noticed when a scaled-down test failed: 5% of 42
nodes is 3, or 7.1%. The reserve now covers the rounded-up count plus two standard deviations of the
lost capacity, less half of the margin. With 400 equal nodes that adds nothing.

On a full 1 Mbps system with 110 nodes of 2 to 16 Mbps, six seeds:

| Reserve | Runs that broke `timeliness` | Carried |
|---|---|---|
| 5% of the stripes | 2 | 978 to 1,019 |
| With rounding and variation | 0 | 955 to 1,002 |

Idle fog slots could stand in for part of the reserve, and would carry more viewers where edges are
below 6.7% of the supply. They are reachable only through a scheduler, and playback must survive a cut
with every scheduler down, so they do not count.

## Peaks

Sizing for the declared peak wastes the gap to the mean; sizing for the mean needs queues. On a full
2 Mbps system with `peak_ratio` 1.3 and a cut during a peak (bound 1,140):

| `peak_absorption` | Peak | Carried | p99 | Note |
|---|---|---|---|---|
| 0.06 | 4 s | 880 | 584 ms | |
| 0.12 | 2 s | 936 | 463 ms | |
| 0.12 | 10 s | 10 | infinite | Before the fix in [repair-timing.md](repair-timing.md) |
| 0.08 | 10 s | 79 | infinite | The same. We had blamed the setting; it was the repairs |
| 0.08 | 10 s | 900 | 1,101 ms | After it |
| 0.10 | 10 s | 918 | 1,184 ms | Chosen |
| 0.11 | 10 s | 923 | 1,404 ms | 20 skips |

Learning the peaks' length from the stream would carry more, but admission cannot be taken back when
a longer peak comes later.

## Players that return

The independent check found that edges gave the slots of players with a dead link to waiting ones,
and then honoured the old leases: 135 admitted on a supply of 120, and starvation to the end.
Holding every silent lease for 30 s would cost 5% at a mean session of 300 s. Holding them only when
4% fall silent together costs nothing in ordinary churn.

The first version counted expired leases, at 7 s. Fog nodes free the slots at 5 s, and 12 players
got in between. It now counts renewals that are 3.5 s overdue. With 10% of 1,087 players frozen for
15 s, 1,089 are admitted afterwards and none starves. Holding regardless of load stopped all joins for 30 s after the cut in
`real-homes.toml`, with room to spare, so only an edge that is 90% committed holds.

### Lapsed leases

The hold left two cases that over-admitted: outages longer than 30 s, and those of under 4%. An edge cannot tell
either from viewers who left. Ending the session of a late player is an eviction, and holding for the lease's 15
minutes would idle most of the supply under churn. So the player stays admitted and goes to the back: it marks its
lease as lapsed, gets only the reserve of its home edge and idle fog slots, and loses the reserve to anyone else.
The player carries the mark because it asks four edges, and only one of them saw it go.

720 players on a full system, then a 5% cut (sim, seed 1):

| Outage | Carried before | After | Skip-free before | After |
|---|---|---|---|---|
| 10% for 45 s (`stress/long-outage.toml`) | 222 | 651 | 33% | 91% |
| Four times 2% for 12 s | 582 | 664 | 81% | 92% |

Only those who were frozen still skip. These runs also had the release of fog stripes
([beyond-the-reserve.md](beyond-the-reserve.md)). The price: an edge withdraws direct stripes of any age from a
lapsed player, with a refusal and no replacement.

The first version restored a lease only when the whole reserve was free. When all edges froze for 8 s after a cut,
every lease lapsed and none fitted: 36 windows broke `timeliness`, against 17 without lapses. An edge that has heard
from no player for 3 s has admitted nobody, and now restores every lease that returns within 5 s: 18 windows.

### The hold under churn

With sessions of 40 s, half of which end silently, 4.4% of the leases are always overdue. The hold renewed itself
for ever, and the audience drained from 1,600 to 668 with 1,400 waiting (`stress/heavy-churn.toml`). The threshold
is now 4% plus three standard deviations above the median of the last 15 s, and only the excess is held: 1,510
carried of a bound of 1,837. Of the rest, about 6% are fog slots that silent leavers keep for 5 s.

A cut that takes players also fills an edge for a moment. In `real-homes.toml` with seed 103 that started a hold
with a fifth of the fog idle (2,309 carried). The edge must now have been full for 5 s before (2,504).

On a 40 Mbps edge one player is a tenth of the capacity, so an edge without room for another can be 89.7% committed.
It then held nothing: `stress/viewer-outage.toml` admitted 387 and 391 instead of 357 with two of six seeds. One
player's slots now count towards the 90%, and seeds 1 to 8 have admitted 357 to 359 when the players return.
Seed 1 has 355 at 15 s, 357 through the outage, and 361 from 39 s, without a skip after 33 s. That exceeds the
end-to-end test's limit of three above the count at 15 s. We did not find why it fills more slowly than other seeds.
With seed 2, 36 chunks are skipped after 34 s, against none before these changes; that is not traced either.

## Admission during an overload

The promise joins two conditions that need not arise at one edge: over 1% of all players skip, and any edge is
above 95% of its true cap. An edge stopped admitting only if it or one of its eight neighbors saw both. Five of the
500 odd random scenarios from seed 10001 broke `admitted_during_overload`. We had suspected admissions that arrive
late over lossy links. The traces showed three other causes, fixed in this order:

| Cause | Change | Seeds that it fixed | Admitted / carried, summed over the 500 |
|---|---|---|---|
| | Before | | 8,104 / 3,993 |
| The conditions arise at different edges, or beyond the eight neighbors | Edges relay the age of each (`OverloadDetector`). Saturation is measured every 250 ms instead of every second, and skipping players are counted instead of averaged | 10085, 10215, 10327 | 8,067 / 3,959 |
| The overloaded edge is partitioned, or loses its reports at a cap of 5% | A neighbor that has been silent for 0.9 to 10 s counts as saturated, and its last counts stand | 10235, 10661, 10925 | 8,062 / 3,926 |
| An edge without feeds cannot measure its true cap | A report that queues for over 40 ms counts as saturation | 11601 | 8,074 / 3,901 |

Seeds 10925 and 11601 come from running seeds 10001 to 11999 after the first change. None of those 1,000 breaks the
rule now. We developed against them; 300 unseen odd seeds from 40001 do not break it either.

The cost is 2.3% of the carried players in these scenarios, which have severe faults and players at up to 30% loss:
joins wait longer. `final.toml` (scale 0.15, seed 8) carries 540 before and after. A full system of six edges in which
8 of 458 players have 30% loss carries 393 and 393 before, and 394 and 393 after (seeds 1 and 2).

Skips alone must not stop admission, or 1% of viewers with bad links would close the system. For the same reason the
share of skipping players is taken over an edge and its neighbors, not over one edge.

Still open:

- A partition between edges that lasts over 10 s looks like a dead edge, so the other side admits again.
- Observations travel only between neighbors, at up to 0.5 s a hop, and expire after 2 s. With hundreds of edges
  they do not reach all of them. We tested at most 16.
- An edge without feeds now notices that it is saturated, but still plans with its configured cap.
- `join_unanswered` remains in 20 of the 1,000 scenarios. Seeds 10083 and 10227, like 31129 and 31199,
  have players at 30% loss or on TCP at 400 ms. We did not trace their handshakes.

A dead edge cannot be told from a partitioned one, which has a cost. With 4 of 384 players on 3 Mbps downlinks and one
of four edges killed during the joins, nobody was admitted for 12 s, and 291 were carried instead of 302. We kept
it, because the alternative breaks a promise.

## Two edges spent the same surplus

The test on `stress/viewer-outage.toml` then failed with 361 admitted against a limit of 358. The first reading was that
the test was wrong, because its baseline was still rising. The edges' metrics showed otherwise: they ended 101.6%
committed, where 98% is the limit. The returning players had left two edges overcommitted. Each of the other two
counted on the other's surplus to cover that, and both admitted two players before the next report.

Each edge now keeps free a part of the deficits in proportion to the surplus that it last reported, so simultaneous
admissions cannot exceed the total. That run admits 358, seeds 2 to 6 admit 358 or 359 (357 to 359 without the outage,
seeds 1 to 4), and `final.toml` still carries 3,628 (seed 101). The test is unchanged.

The returning players skip for one to four seconds after their return, where they did not before leases could lapse.

## No leak

`scenarios/hour-of-churn.toml` (sim, seed 1): the mean number admitted per five minutes is 107.9 at
the start, 109.0 at the end, and between 108.3 and 109.3 in between. After the last viewer leaves,
leases, direct stripes and subscriptions all return to 0.
