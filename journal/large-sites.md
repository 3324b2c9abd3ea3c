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

## The largest sites of a kickoff

The run of [1.2 million viewers](million-viewers.md) gave each site one scheduler, with cores in proportion to its audience. But the role has one
thread. A browser's join takes about 370 µs of it, with the audience's steady work, so the capital, with 3.1 times the mean audience, needed 170% of that thread.
Small scenarios hide this, because a site with a share of two cores gets the same share of a thread.

To reproduce it, we capped each scheduler's thread at that of a mean site, by a one-off edit of `CpuBudget`. The scenario was `match-day-ten-sites.toml` without its
cut, with `site_skew = 0.9` and `fog_site_skew = -0.6`, so that its capital also has 3.1 times the mean. Seed 2, one run each, with the [site query](site-query.md):

| Schedulers | Busiest thread | Wait: p90; p99 | Fed by fog nodes, p90 | Share at the last join |
|---|---|---|---|---|
| One for each site | 93 to 100% | 2.43; 3.73 s | 5.6 s | 66% |
| At most 1.25 times the mean cores for each | 64 to 80% | 0.89; 1.34 s | 2.9 s | 74% |
| For comparison, the large run | | 2.41; 4.64 s | 6.5 s | |

The capital's joins kept their direct stripes, those filled every edge's ledger, and joins waited at all sites.

| Option | Verdict |
|---|---|
| Several threads in one role | The pool, the holders and the ledger would need locks or shards, and shards of a pool are further schedulers |
| Key exchanges on the input threads, as at an edge | It removes 16% of the thread's work, and the capital needs 60% |
| Entries of the site list without an edge | Two schedulers could share a machine. But about 25 readers of the list, and every client of 0.4.0, take each entry for an edge |
| **Further entries with `parent_id`** | The product has them, and no scenario had used them. Edges serve any site, so a further edge takes nothing from the totals |

So this is an operator's layout, and no gain of the code. `max_scheduler_core_count` gives it to a scenario, for the same cores and bandwidth. `million.toml` has 37 entries
on its 30 sites, and each edge has 81% of a full one's capacity and cores. Its dead site is now one of a single entry.
