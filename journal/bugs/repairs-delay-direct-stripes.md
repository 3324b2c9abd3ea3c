# A repair storm outlasted its fault

Status: fixed. Area: Delivery.

**Found by** the simulator. After a fault of full edges, their backlog can stay near 1 s for 17 s or more, although feeds
and grants fit. Starved viewers stay refused, and lowered ones are not restored. A pause of all edges alone leaves such a
backlog for 7 to 13 s.

**Cause.** Players request a late direct stripe again, from two edges. Those requests are for the oldest chunks, so they
precede the direct stripes, take all spare egress, and make the next stripes late too.

**Fix.** Only the player can tell a duplicate from a loss. While its edge reports a backlog, it predicts from each source's pace
which stripes of a due chunk will arrive before the deadline, and requests only the others as repairs. `DeadlineGuard` still asks
two edges for everything, but as catch-up, which goes last and is no backlog. A repair now raises the priority of only the
stripes that it names.

After a pause of 1.3 s on a full ladder, the backlog is below 0.6 s after 7 s instead of 21 s. It drains at the edges' spare rate.
After an outage of all players, that takes 6 s instead of 13 s. The faults' own skips are unchanged. Older players still cause the
storm, and an older edge raises the priority of the whole chunk.

Predicting also without a backlog at the edge gained nothing, and `edge-misses-chunks` missed its floor with it. Making all of the
guard's requests catch-up caused 18% more skips in `fog-short-of-cpu`.

**Failed attempts.** These are sums over 12 failing schedules and 6 pauses; the last three rows have a later base.
A *likely duplicate* is a request for several stripes that is from another edge's player, or from a player with direct
stripes and either covers those or exceeds a small repair.

| Option | Seconds with over 0.6 s of backlog after the fault | Skips | `fog-short-of-cpu`, viewers without a skip |
|---|---|---|---|
| No change | 260 | 29,559 | 76.8% (10 seeds) |
| Direct stripes older than 0.8 s go first | 197 | 30,920 | |
| Direct stripes have a lead of 1 s | 164 | 31,064 | |
| All large repairs go last, above 0.5 or 0.25 s of backlog | 218, 162 | 29,514, 30,341 | |
| Likely duplicates go last, above 0.5 s | 183 | 29,624 | 71.1% (10 seeds) |
| The same after 2 s above 0.5 s without a break | 261 | 29,819 | 75.9% (10 seeds) |
| The same from 2 s after the backlog first exceeded 0.5 s | 209 | 29,624 | 76.4% (6 seeds) |

Each option only shortens the storm. The edge cannot tell a duplicate from a real loss, so the option that acts at once
costs skips in a shortage of fog nodes, and the last one breaks as many rules as no change. Grants may also fill 99.7% of
the capacity during a backlog, which leaves little to drain it.

**A second cause.** In schedule 9601943, 97% of the stripes requested 13 s after the fault are fog stripes. Full fog nodes
stay 1 s behind, because an edge with a backlog sets their `drain_share` to 0. Their players' requests keep that backlog.
Two designs outside the edge also only shorten the storm, and are not in use. These are the 12 schedules on a later base:

| Option | Seconds with over 0.6 s of backlog | Skips |
|---|---|---|
| No change | 193 | 14,160 |
| A fog node that is 0.6 s behind omits 4% of its stripes, whatever its edge allows | 172 | 14,698 |
| The same, and `DeadlineGuard` asks the second edge as catch-up while the first one answers | 154 | 13,219 |
| The same with 10% | 157 | 12,932 |

**The test is at its limit.** On seeds 1 to 4, the backlog stays at 0.3 to 0.6 s from 7 to 11 s after the pause, before and after the work on [regional cuts](../regional-cut.md). Repairs take all spare egress then.
Asking the second edge as catch-up while the home edge has a backlog lowered that by 0.1 s on two seeds, raised it on one, and did not change seed 1.

**Tests.** `test_repairs_do_not_sustain_the_backlog_of_a_pause` and
`DirectAllocatorTest.RequestsForLateDirectStripesDoNotDelayTheDirectStripes`.
