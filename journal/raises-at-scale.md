# Raises in a large cluster

## Problem

On ten sites, the played share was 79% ten seconds after the last join, with a limit of about 90%. Raises began 9 s late in the [large run](million-viewers.md) too. Two sites hid the causes, which were rules
about *any* player, or about the last three events.

## Changes

| Rule | Why it failed with size | Now |
|---|---|---|
| [Any lowered or starved player stops all raises](bugs/one-lowered-player-stops-all-raises.md) | There is always one | Up to 2% are routine, and their own edge keeps a stream for each. Edges report a count of blocked players |
| Any revocation pauses raises for 4 s | The same | The full pause needs revocations for 2% of the players |
| Any starved player delays the edge's restorations for 6 s; any player far below cancels the tolerance for a cut | The same | Both need a quantity |
| [Any raisable player with fog nodes precedes those without](bugs/viewers-without-fog-nodes-are-never-raised.md) | The same | More than 2% do |
| [A class's cost is that of three searches](bugs/one-slow-search-revokes-raises.md) | That is 2 ms of a kickoff | A mean over 2 s |
| [The supply's peak](bugs/peak-supply-starts-at-cluster-total.md) | It started at the cluster's total | Deleted |
| [Neighbors are a sample by count](bugs/edges-overestimate-a-cluster-of-unequal-sites.md) | They are chosen by weight | Scaled by weight |
| An edge's share of the supply follows from node counts | With 20 unequal nodes it was 506 Mbps, while its players received 660 | From the reported rates, if there is a ladder |
| All growth displaces extra stripes | A wave of restorations multiplied the reserve by five for a second, which revoked raises | Only what exceeds the supply does |

## Results

`ten-sites` (2,000 viewers, last join at 29 s), one run each. The first two rows are of a tree without the browsers' site query, and the last two also have other changes of that day.

| Version | Seed | Share at 0, 5, 10, 14 s, % | Wait p99, s | Switches |
|---|---|---|---|---|
| Before | 1 | 76, 78, 83, 85 | 1.3 | 1,745 |
| The first six rules, without the fourth | 1 | 79, 81, 85, 86 | **2.5** | 1,456 |
| With [cheap switches](fast-restoration.md), the supply's share and the new step down | 1 | 78, 81, 86, 87 | **2.2** | 1,474 |
| With the site query | 1 | 79, 82, 86, 87 | **2.4** | 1,352 |
| With room for the searches | 1; 2 | 78, 83, 86, 87; 79, 83, 86, 88 | 1.2; 1.0 | 1,286; 1,342 |

**A wrong guess:** we took the needless revocations for pure loss. They had also kept the edges free for the kickoff's last joins, each of which takes its stream from an edge for a second or two. Without them the wait
doubled. Raises now leave 2 s of joins for that, and the join rate falls to zero 1 s after the last join instead of 3 s, so raises resume sooner.

On 30 sites with 2,400 viewers and twice the edges' bandwidth and cores (one run, seed 1), the share at 0, 5 and 10 s after the last join rose from 61, 64 and 73% to 69, 73 and 78%, with 1,444 switches instead of 2,542.
The wait's p99 rose from 1.3 to 1.9 s, which was not traced.

## What stands in the way

- **The target of 87% at 10 s is missed by a point,** and is reached at 12 to 14 s. At 10 s the fog nodes are full and the edges have no headroom, so faster raises cannot help. On these small sites the reserve is 7.7% of the
  fog rate instead of 5%, because 200 nodes are few, and feeds of three or four tracks take 2.2% of the bound.
- 30 edges of eight streams each cannot carry this audience in any version: feeds take up to nine tenths of single edges. 1,326 of 2,400 were carried, against 1,148 before.
- `may_have_starved_players`, which delays the end of a fog node's debts, is still true for any starved player among nine edges. It protects a promise, so it stays.
