# Credit against the kernel's counters

A report of runs at commit `35814f75`. Real processes ran on one machine: 3 or 8 sites, 15 or 16 fog nodes, and 4 or 6 players at
0.8 or 4 Mbit/s, for 100 to 250 s with a random fault every few seconds. nftables counted the stripe data from each node to the
players, and `fleet export --by box` gave the credit. **No node was ever credited with more than its count.**

| Faults | Runs | Worst node |
|---|---|---|
| Drains; paused servers, nodes and players; restarted edges and nodes; exclusions; prefix, site and match changes | 4 | 99.8% |
| Subsets of those, without site and match changes | 4 | 99.8% |
| Restarts and crashes of schedulers, up to 10 in a run | 2 | 91.1%, within the documented loss |
| Only site changes, with each removal right after the drain | 2 | 94.3%, and 99.9% after [two fixes](../bugs/new-scheduler-drops-first-request.md) |
| The first row with 5% loss on the players' lines | 1 | 98.4%; probably [an open bug](../bugs/uncredited-bytes-lost-at-session-end.md) |
| Matches of a few seconds, or those with pauses and drains | 2 | 97.3%. One node in each run, with under 1 MB, lacked 12 or 23 kB; not traced |

Two further bugs are open: [a short break](../bugs/last-report-goes-to-next-match.md) moves bytes to the next match, and
[a rollback to bb1ba53](../bugs/rollback-to-first-release-ends-credit.md) ends the credit of running subscriptions.

Stored records opened whole. Exports, session records and audit entries were equal before and after each of 10 changes among
bb1ba53, 93ab6606 and this commit, in both directions, and enrolled nodes started without the service.
