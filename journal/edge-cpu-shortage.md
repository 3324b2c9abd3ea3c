# An edge that lacks CPU time

## Problem

With half of its CPU time, a full edge revoked every direct stripe, delivered only its feeds, and did not recover. [Sharding](edge-threads.md) did not change that.
Each figure below is from one run of `fogrelay-load half_cpu`, on the machine of that entry. The edge's metrics, once a second, showed four feedback loops.

| Loop | Change |
|---|---|
| A repair needs a send call of its own, and a direct stripe a sixth of one. In deadline order, repairs made every grant late | While CPU time is short, direct stripes go first |
| A refusal costs as much as a repair, and invited the next request after 150 ms | `CpuShortage` refuses repairs once one has waited for 500 ms. The retry time grows with the shortage, up to 1 s |
| Probes that waited for a core read as a slow link. That estimate fell to the feeds' rate, and rises only if the load is below 80% of it or above it | No probe while CPU time is short |
| Revocations and their retries took CPU time, so the measured capacity fell with each one | The first capacity holds while the edge revokes, and for 3 s more. Refusals of grants last 2 s, a renewal interval |

Two smaller changes shorten the onset. A saturated edge doubles the number of coalesced chunks instead of adding one. The sending threads run at a niceness of 5 more, so
that the role's thread keeps about the share of three of them. [An increment of 10](site-cores.md#what-is-left) was rejected earlier, because other programs would starve them.

| Half the CPU time | Delivered | Feed p99, ms | Recovery, s | Grants revoked |
|---|---|---|---|---|
| Match day, after sharding | 27% | 492 | 6 or more | All |
| Direct stripes first, and the niceness | 29% | 721 | 6 or more | All |
| Also retry times of up to 1.5 s, no probes, and doubling | 74% | 101 | 0.8 | None |
| 16 Gbps without repairs, with those changes | 38% | 83 | 2.6 | 86% |
| Also the held capacity, and refusals of 2 s | 77% | 40 | 2.0 | 39% |

The retry time was then limited to 1 s, the longest that a player obeys. The scripted players now obey it too, and count each request that they omit as unanswered.

## CPU time in the ledger

| Option | Verdict |
|---|---|
| A second column, with a cost for each feed, grant and request | Not built. The costs differ by host, and by a factor of three with coalescing, so each would need its own estimator |
| Stop joins above a utilization | Not built. An edge that coalesces runs at 75 to 90% by design, and one core of whole streams at over 90% |
| Two measured facts (**chosen**) | The capacity is what the host has delivered. While the edge refuses repairs, and for 1 s more, it admits and raises nobody, and reports no spare rate |

The ledger thus reacts to a shortage, and does not predict one: an edge with too few cores admits viewers until its repairs wait.

## What is left

After a revocation, the remaining grants fit, but their backlog of up to 1.5 s drains only when CPU time returns.
