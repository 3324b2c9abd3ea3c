# The baseline

The baseline is commit f60f9853478d396265e7bc94215534041ee53d59, the first commit that took
`final.toml` from start to finish in sockets mode. Its defaults are the reference layout: 20 plain
stripes, 18 per fog node, no redundancy, gaps filled from an edge.

| `final.toml`, sockets, seed 1 | |
|---|---|
| Carried | 271 of a bound of 3,801 (555 admitted by the end) |
| On time | 100%, no violation |
| Delay p50 / p99 / worst window | 196 / 535 / 607 ms |
| Edge peak, and edge bytes per played byte | 100.3%, 122% |

Sockets mode on an idle machine, seeds 101, 102 and 103, alternating with commit 36ffb49:

| `final.toml` | Carried | p99, ms | Broken promises |
|---|---|---|---|
| Baseline | 271, 280, 270 | 532, 496, 511 | None |
| Baseline, edges alone | 376, 376, 376 | 228, 227, 228 | None |
| Baseline, `fog_loss_reserve=0` | 1,439, 1,406, 1,459 | 1,477, 1,938, 1,869 | `timeliness` in two of three |
| 36ffb49 | 3,627 each time | 284, 282, 286 | None |

## Why it is so low

The shard model in the design gives the reference layout 2,900 players with 2% late. The baseline
admits a tenth of that, and it is not a fault in the comparison but in the layout: 400 nodes with 18
stripes take 7,200 of the edges' 7,756 slots as feeds. Admission keeps a margin, a repair allowance
and a reserve for losing 5% of the fog, and only about 400 slots are left to pay for them. The model
admitted without a reserve and broke the timeliness promise; the baseline keeps the promise and
carries almost nobody. So the ratio to this baseline flatters the later versions, and the ratio to
the bound is the figure to watch.

## What the baseline is not

It is not a naive system. The wire format had to be designed for parity, leases and encryption from
the start, and the mechanisms were written together: the baseline already has deadline-ordered
edges, admission and failover. What was switched on afterwards is the layout. The gain of each
setting by itself is in [stripe-layout.md](stripe-layout.md) and [pools.md](pools.md).
