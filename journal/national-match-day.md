# Match day on many sites, at a tenth of the bitrate

## Problem

`national-match-day.toml` at `--bitrate-scale 0.1` should carry 99% of its audience, with a played share of 85%, 99.8% without
a skip and no violation. Cut to 16 sites, it carried 88.0% in the simulator at 5f17f50. Four sites of 1,000 players carried only
92.4%, so most of the loss comes from the bitrate scale. Every figure here is from one run. **The targets are still missed**,
except that only 9 to 11% of the bytes cross sites.

## Chunks that take two seconds to fill

The scale stretches the chunk time limit to 2.5 s, with a deadline of 3 s. A chunk of the two lowest renditions then takes
about 2 s to fill. These runs are of the four small sites, with one limit for all renditions:

| `max_chunk_duration_ms` | Carried of 4,000 | Played share | Slow lines' chunks on time |
|---|---|---|---|
| 2,500 | 3,694 | 73.8% | 41% |
| 1,000 | 3,912 | 77.4% | 64% |
| 750 | 3,914 | 82.1% | 84% |
| 600 | 3,918 | 83.9% | 92% |
| 450 | 3,915 | 81.6% | 92% |
| 300 | 3,915 | 80.5% | 91% |

The origin now ends a lower rendition's chunk after a quarter of the deadline, which changes nothing at the default settings.
The highest rendition keeps the stretched limit and its full packets. `get_stripe_cost` knows no ladder, and assumes the shorter
limit for every track. With this rule, and other changes to switches at the same time, 16 sites carry 93.7% instead of 88.0%,
at a share of 78.8% instead of 75.6%. All are admitted, but some wait 18 s. Violations rose from 42 to 461.

## One delayed report stopped every edge

On 32 machines, no viewer was admitted after 14 s, although 85% of the edges' capacity was spare and no player was starved. The
first guess was that short debts at 32 edges overlap for ever. The simulator refuted it: there, 16 and 32 sites kept admitting.

Joins also stop while over 0.5% of some edges' players skip or are silent, and any edge is saturated. Slow lines and silent
leavers meet the first condition permanently. A neighbor's report that was 40 ms late met the second, and among 256 links on
shared machines that is common. In the simulator, delaying one of 12 idle edges by 50 ms for 0.6 s stopped all for 3 s.

That rule exists for edges that have no feeds by which to measure their queue. It now applies only if either edge has fewer than
20. The delay then stops nobody, and nine runs with 30 feeds per edge and one edge slowed to 15, 40 or 70% kept `admission`.
The next run on 32 other machines admitted 63,948 of 64,000 instead of 20,981. Joins were still stopped in most seconds, and
came in bursts. Any edge's debt or saturation stops all edges, so expect that to be worse on 300 sites.

## Slow lines

In the valid runs, nearly every skip, and the first example of nearly every broken rule, belongs to the 2% of viewers with
150 to 350 kbps. None of them is carried. The scale shrinks neither packets nor control traffic: one packet occupies such a line
for up to 75 ms, and the first packet train for 1.5 s. The player's thresholds for queues, 40 to 50 ms, are below one packet.
A traced player fell behind during its join, asked two edges for whole chunks, overflowed its queue, and moved lower than its
line requires. The checker reports that as `join_overtook_lowered_player`. A handshake that the full queue delays is the likely cause of
`no_second_edge_asked`. [Later fixes](bugs/control-traffic-lowers-narrow-lines.md) removed most of these violations.

## Machines

Each machine holds one site, with `--gateway`. A half site has 2,000 players and 200 fog nodes. Hosts withheld up to 59% of
a machine's CPU time. CPU time is for the 138 s of a run.

| Machines × cores | Site | Lateness p99 | Carried | CPU s per site: players, fog, edge, scheduler | MiB per site: swarm, edge, scheduler | Origin: CPU s, MiB |
|---|---|---|---|---|---|---|
| 8 × 4 | Full | Collapsed | | | | |
| 8 × 6, three runs | Full | Each collapsed | | | | |
| 8 × 6 | Half | 34 ms | 91.8% | 184, 60, 25, 11 | 333, 20, 9 | 3.3, 39 |
| 32 × 6, joins stopped | Half | 43 ms | 30.5% | 99, 36, 25, 10 | 157, 23, 8 | 6.4, 39 |
| 32 × 6 | Half | Two machines with 49% withheld collapsed | 88.0% | 186, 66, 25, 11 | 320, 21, 10 | 6.7, 40 |

A full site needs about 4.5 undisturbed cores. A player costs a fifth of what it does at the full bitrate, not a tenth,
because renewals, consent checks and ticks keep their rates.

The control plane with 40,000 joins per site, 70% of them by browsers, ran on 8 machines of 6 cores. All 320,000 joins were
assigned, with an answer p99 of 2,009 ms. The run is invalid: one machine was 4.5 s late, and most others exceeded 10 ms at times.

Three of the checker's rules took time quadratic in the audience, or proportional to sessions times edges. They were found by
reading, and rewritten with the same results. Merging 64,000 players takes 5 to 7 s; a million were not merged.

## Sixteen full sites after the admission fixes

One simulated run of 16 sites with 4,000 players each admitted all 64,000, with a wait p99 of 1.3 s, and carried 62,513 at a
played share of 81.1%. Of the 1,280 viewers on slow lines, 3 were carried. Every other group had over 99.998% of its chunks on
time. The run broke `no_second_edge_asked` 239 times, `join_overtook_lowered_player` 352 times, and `below_entitlement` and
`player_not_playing` 3 times each. All listed examples are viewers on slow lines, which are above the lowest rendition.
