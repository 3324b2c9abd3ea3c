# How a home learns where it is

## Problem

[Local pools](pools.md) need each home's site before its first ticket. The simulator used to tell every node its site and
failure domain. A real installation defaulted to the first site and domain 0, and a home could claim anything.

## Options for a home in the prefix table

Only the last was built; the costs of the others are counted, not measured.

| Option | Cost |
|---|---|
| Any scheduler redirects the first request | Two round trips and one key exchange for each join |
| The edge names the site with its admission | One round trip, and the table on edges too |
| The table in the signed site list | A million prefixes on every phone |
| An 18-byte probe to any scheduler, without a channel | None: the reply and the hello to the right scheduler fit into the two round trips of the edge's handshake |

On `final.toml` at `--scale 0.25`, seed 11, the p99 from admission to the first chunk was 613 ms when nodes were told their
site, and 610 ms with probes. The redirect exists too, for a lost probe, a wrong `site_id` and a new table. A forged reply
can only send a home to another scheduler, which looks the address up itself.

## Homes outside the table

The scenario format draws the delay for each pair of sites, so it is no metric, and a descent along neighboring ids would
stop at a wrong site. The home probes all schedulers instead, 32 at a time, and keeps the nearest quarter for the next round.

The unit test has 300 sites, 30 dead schedulers, 12 sites only 5 ms farther than the nearest, and 10 ms of jitter:

| Version | Right site after 1.5 s, of 30 homes |
|---|---|
| A probe stays in the window until a timeout | 9: the dead schedulers fill the window |
| A probe expires when one that left a round trip later is answered; at least 24 probes per round | 27 |
| 64 probes per round, at most 8 per site | 29 |

In the simulator, with 12 sites and no home in the table, 0.4% of the fog bytes cross sites.

Two faults were found by reading, and have tests. A browser's first round measured its WebRTC handshakes, and a host name
that was not yet resolved dropped out. Both now get a round that only sets up. An unlisted browser often must choose before
that ends; searching again as soon as the site changes cut its cross-site bytes from 25% to 8% in an 18 s run.

With no table at all, each join on 300 sites costs 500 probes. We did not measure a scheduler under that load.

## Twelve flows in place of 300

Behind a carrier NAT with a quota of 512 flows, that search took 626 flows and 624 DNS queries, and broke the household's other programs.
We had planned Meridian's rings, in which each scheduler names peers at about the home's distance. But the home's last mile adds an unknown
constant to that distance, and the scenarios' delays are no metric. So each scheduler returns its whole row of round trips, at one byte for
each site, which it has from its polls. For the home's own site, the differences between the home's round trips and that site's are all
equal to the last mile. The home ranks the sites by the variance of those differences, and probes the best two in each round. That needs
no metric. The probe is padded to the size of its reply.

| 300 sites, 30 dead schedulers, 10 ms of jitter, 30 homes | Result |
|---|---|
| Stopping as soon as the best fit is also the nearest candidate | 21 exact on a grid of 2 ms; on random distances one home was 9.7 ms off |
| Stopping only after seven replies (**chosen**) | At least 27 exact or a grid neighbor on each, and none more than 7 ms off |

On real processes, with a site list that the scheduler does not share and thus with all twelve candidates, a native player took 52 flows in 5 s and 50 DNS
queries. Those include its four edges and four schedulers, and two queries for each name. **That misses the target of a few queries** for a list that has
only names. With addresses beside the names, the search resolves no further name.

## The table

Nested prefixes are flattened into sorted disjoint ranges, so a lookup is one binary search. A MaxMind DB is copied into
the same form: a mapped file that an operator overwrites would crash the scheduler.

| One million prefixes, a fifth of them IPv6, in random order (41 MB of CSV) | |
|---|---|
| Reading, on a busy machine | 1.7 s, and 215 MiB at the peak |
| Lookup, from `matching_benchmark` | 0.57 us; 0.12 us with 1,000 prefixes |

A reload needs no control message, since the file must be copied to each scheduler anyway. The scheduler reads a changed
file once it has been the same for a second.

We rewrote a sample in 48 ways in which spreadsheets and editors save CSV. One was misread: a no-break space inside an ISP's
name made it another ISP. The reader now normalizes white space. 1.4 million fuzzed inputs for each reader found only a leak
of a few KiB in libmaxminddb 1.7.1 on invalid metadata.

The first end-to-end test of a reload found two more faults. A player with all its extras never asked its scheduler again,
and so never learned its new site. And a replacement displaced the player's oldest source, often a local one, between its
acceptance and its first stripe.
