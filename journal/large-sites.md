# Several edges and schedulers in one site

## Problem

A site was one edge and one scheduler, and all sites had the same weight. By [measurement](scheduler-cost.md), one scheduler serves about 230,000
native players in a kickoff, and far fewer browsers. A capital of 400,000 viewers did not fit, and a large edge was the first choice of as few clients as a small one.

## Options

| Option | Verdict |
|---|---|
| A site has lists of edges and of schedulers | Controls, receipts, gossip, state directories and commands all name a server by its site's id. Each would need a second index, and stored data a migration |
| The operator splits the capital in the prefix table | It works today, but needs a table, and one part's failure lands on another site |
| A further entry of the site list names a parent (**chosen**) | Every server keeps its own id. Only the ranking and the scheduler's idea of a local home change |

An entry still has both an edge and a scheduler. Their weights are separate.

The score of weighted rendezvous hashing is -ln(1 - *u*) / weight, for the hash *u* in [0, 1). It increases with *u*, so a list without weights
keeps its order, and with it the scheduler that has each fog node's check-ins. A home's first two schedulers are of its own site, so one failure spreads over
the site's other schedulers. The further two come from the whole cluster.

## What one server does for *n* entries

| Work | Growth |
|---|---|
| Polls of other schedulers | 200 a second for any *n*. Each reply costs O(*n*) comparisons |
| Planning loans | O(*n*), at most ten times a second, and at most eight requests each |
| Distances for site probes | O(*n* log *n*) once a second |
| A new site list | O(*n* log *n*) for the lenders. `ServerSet::set_sites` is still O(*n*²), once for each list |

## 400,000 sessions

```sh
fogrelay-load large_site --client-count 400000 --seconds 90 --server-pair-count 10 --client-thread-count 10
```

Ten edges and ten schedulers run as real processes on loopback, with 40,000 scripted fog nodes. Each native session joins with its token, gets 20 tickets,
and then sends the periodic updates, reports and searches. No stream data, feed or browser is part of it. The runs had 20 cores of a machine that other builds and simulations kept full.

| Run | Joined | p99 of admission, assignment and renewal |
|---|---|---|
| First, with 8 client threads | 52% | 19 s, 17 s, 21 s |
| Second | 100% | 6.1 ms, 6.3 ms, 2.8 ms |
| Third | 100% | 5.0 ms, 5.1 ms, 2.4 ms |

In the second run, each of the 20 servers used 19 to 26% of a core in the middle of the joins. We recorded no CPU times in the first, so its cause is unknown.
