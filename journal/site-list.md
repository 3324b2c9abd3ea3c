# Changing the site list during a match

## Problem

Homes rank sites by rendezvous hashing over a list in their configuration. A site added mid-match would get
no home, and a removed one would be polled for ever. 13 million homes must learn a new list without any
component whose work grows with that number.

## Options

Only the last was built; the figures for the others are calculated.

| Option | Cost or flaw |
|---|---|
| A central HTTPS endpoint | 13 million fetches from one service, and a TLS client in the static fog node. |
| In the stream | Fog nodes hold one stripe and cannot read chunks. Joiners need it repeated, which costs every viewer bandwidth. |
| The edge ranks the list and sends each home its eight addresses | One small message instead of six pages. But it cannot be signed, so one compromised edge could detach its homes from the cluster for good. |
| A signed list, in pages from the home's own edge | Chosen. |

## Design

The list is signed with the origin's key, which every home already trusts and no edge has. The signed
message is longer than a chunk's digest, so neither signature can stand for the other.

The transfer has no requests, timers or retries of its own. A home's regular update says which version it
has and how many bytes of the next; an edge with a newer list answers with one more page. A lost page is
simply sent again. Until a list is set, the field is absent and costs nothing on the wire.

300 IPv4 sites take 6 pages of 1,100 bytes (`tests/unit/protocol/site_list_test.cpp`). By calculation, an edge
with 44,000 homes sends 290 MB. Unpaced, its players alone would take 176 Mbps, 1.1% of a 16 Gbps edge, from
capacity that admission has given away. A token bucket limits pages to 0.5%, inside the 2% margin, which
stretches the change to about 30 s. No run at that size was made.

## Moving homes

A home keeps its channels to sites that remain, and the existing failover rules do the rest. Two details
needed care. An admitted player keeps its first edge unless that is removed, because moving gains nothing.
And players referred to edges and schedulers by index: outstanding repairs are now forgotten at a change, and
schedulers have an id that outlasts it, or receipts would have gone to the wrong pool.

`tests/e2e/test_site_list.py` replaces the only site of a cluster with another, and removes and restores four
of eight sites without a drain. Neither causes a skip.

Homes do not store the list, since players and static fog nodes may have no writable state. The price is that
a home whose configured sites are all gone needs a new file.
