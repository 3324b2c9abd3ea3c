# A cut of 5% can cause skips although the reserve covers it

Status: open. Area: Delivery.

**Found by** a code review of earlier runs (K19): 1 to 3% of the viewers skipped with small edges, and 26 viewers on 300
machines.

**Cause.** With local pools, a regional cut takes all 20 stripes of a few players, which is [too coarse](../pools.md#the-national-reserve-at-300-sites)
for the reserve of a small edge. On 20 sites, it still shows:

| Streams per edge, before the feeds | Viewers who skip, by seed |
|---|---|
| About 4 | 1.7%, 1.4%, 0.1%; none in seed 1 without the cut |
| About 7 | 0.1% in two of seven |

The run on 300 machines, `ladder-blackout`, and half the forecast with seed 2012 were not repeated.

**Attempts.** The three in the linked entry left at least 0.7% skipping. No further one was made.

**Test.** `test_cut_within_the_reserve_of_small_edges_causes_no_skip` is expected to fail.
