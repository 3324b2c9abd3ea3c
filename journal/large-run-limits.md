# What limits the size of a run

The goal was `million.toml` at up to 12 million viewers, on 256 hosts of 8 cores, 32 GB of memory and 32 GB of disk. See [time-dilation](time-dilation.md) for the method.

## The merge

| Problem | Change |
|---|---|
| `admitted_during_overload` visited every skipping player for each admission, and `join_took_withdrawn_room` every admission for each withdrawal. Found by reading, and not timed | One sum for each load interval, and a set of the joins that no violation has named |
| Source ends were 68% of a record, at 28 bytes each, and the edges' service periods 9% | Both are stored as differences, and unpacked on use |
| Only a withdrawal reads a source end | A first pass collects the withdrawals, and the second drops all other source ends |
| Sets and maps with a node for each viewer, for the totals and again for each group | One array |

Dropping source ends at the player would be simpler, but a player cannot know that a server stopped silently. Every scripted test of the checker now builds its report with and without the
first pass, and six saved schedules that break the changed rules give identical reports before and after.

The records of one run with 2,400 viewers and the whole timeline were replicated onto 300 sites. Each copy also repeats its histograms, which overstates the size. That run had 6 skips and no
violation; a collapse records much more for each viewer.

| Viewers | Records | Memory | CPU time |
|---|---|---|---|
| 1.2 million, the earlier estimate | 3 GB | 12 GB | |
| 1.2 million | 1.7 GB | 2.0 GB | 32 s |
| 4.8 million | 6.6 GB | 7.7 GB | 178 s, on a busier machine |
| 12 million, extrapolated | 17 GB | 19 GB | 8 minutes |

## Real packet loss

The first run on three machines, with 120,000 viewers, lost 21 million of the 382 million packets between hosts, and nothing in its report made that invalid. The machines' virtual network dropped bursts of large
datagrams at a mean rate of only 60 MB/s per host. We had assumed that a queue in the network would delay the clock's messages, and so slow the run.

The gateways of a dilated run now use TCP, and a gateway's time is that of the oldest byte that a peer has not acknowledged. Each retransmission timeout thus holds the clock of all hosts, so the
sockets lower its minimum from 200 to 20 ms. On four network namespaces with 5% loss and no added delay, none of 1.1 million packets was lost, and K rose from 3 to 4.0. A loss above 1 in 100,000 makes a run invalid.

## What remains

| Resource | At 12 million |
|---|---|
| CPU time | 2.7 ms for each viewer-second in the run of [where-the-time-goes](where-the-time-goes.md), with 3,000 players per thread. For 610 million viewer-seconds, that is 460 core-hours. The run on three other machines, with 40,000 viewers each and its lost packets, took 5.1 ms, which would be 870 |
| Placement | The fullest host has 1.11 times the mean cost; at 1.2 million, 1.12 on 32 hosts and 1.18 on 64. Moving the excess homes would even that out, but all their traffic would cross hosts, so it was not done |
| Plan | 19 s and 3.3 GB on each host |
| Homes | 165 KB each, and 8.5 GB on a host |
| Ports, and the clock's broadcast | By count: at most 15 ports on a host, and 255 datagrams from host 0 every 2 ms. Not run at that size |

## CPU time

The profile is still flat: `memcmp` has 4.5%, and no other function 2.3%. The player's own code has a quarter, and the harness and the checker together a fifth.

Sockets runs on the shared machine could not rank the candidates: one binary took 1.8 to 3.6 ms for each viewer-second in four runs. So three binaries ran the simulator at the same time, with 2,400 viewers on one thread, and gave identical reports:

| Change | CPU time, seeds 1 to 3 | Decision |
|---|---|---|
| A counting sort of each step's packets, and 4 bytes per peer instead of its description | -2.3%, -1.0%, -0.1% | Kept. In the swarm's profile, the sort fell from 1.9% to 0.6%, and the peers from 1.5% to 0.5% |
| Profile-guided and link-time optimization, by itself | -5.8%, -7.9%, -11.3% | Rejected: it needs two more builds, and the run would not test the shipped binary |

The counting sort failed `ShardTest`, and the first guess, that `std::exclusive_scan` does not work in place, was wrong. The test had added the origin's packets to a shard without the origin.
