# A stall of one second at all edges or all fog nodes

## Problem

After such a stall, an edge's role thread stayed busy for 25 s, nearly all viewers skipped after one of the fog nodes, and restorations took 13 to over 29 s.
Figures are from `edge-stall`, seed 902, and `fog-stall`, seed 903, of `tools/measure_match_day.py`, which were the worst seeds. Each is one run.

## Causes

- **Handshakes, not requests, kept the thread busy.** Counted by kind, they took half of it from 7 s after the stall until 21 s or later. See [their entry](bugs/overloaded-edge-drops-every-handshake.md).
- **Fog nodes [discarded the stalled second](bugs/frozen-node-discards-its-backlog.md).**

| | `fog-stall` before | Nodes keep the backlog; single offers only | Landed | `edge-stall` before | With the quota | Landed |
|---|---|---|---|---|---|---|
| Viewers that skip, % | 98 | 32 | 36 | 49 | 40 | **56** |
| Lowered, % | 72 | 28 | **85** | 18 | 24 | **27** |
| Handshakes are shed until, s after the stall | Not measured | 16 | 6 | Not measured | Over 21 | 7 |
| All restored, s | 15 | 21 | 11 | Over 29 | Over 29 | 17 |
| `below_entitlement`; `join_unanswered` | 5; 0 | 6; 0 | 0; 0 | 0; 1 | 0; 2 | 0; **1** |

## What failed

- **Revoking three or four times as many raises** to drain the fog nodes' backlog: 40 to 45% skip after the edges' stall, and 64 to 81% in another scenario. Each switch needs the edge, which is saturated then.

## What stands in the way

- Most of the remaining skips are the first chunks of the stall. By our reading, a full node's backlog then exceeds 1.4 s, and it discards its oldest stripes. It drains the rest at only a few percent of its rate, so for 5 s every chunk is nearly due, and players ask the edges for it too.
- An edge cannot tell a joining browser's DTLS hello from that of an admitted one, so they share a quota. The unanswered join is a browser's, and waited for 6.2 s.
