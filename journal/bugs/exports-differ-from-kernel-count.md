# Exports had 97% of the kernel's count with paused players, and 114% for edges under link faults.

Status: traced; the figures are as documented. Area: Accounting.

**Found by** a model tester, who did not trace it. The runs below used two sites, three players, and nftables counters, once each.

| Fault | Export, relative to the counter |
|---|---|
| 12% loss to the players for 40 s, no fog nodes | Edges: 109.9% of a counter behind the loss, and 99.8% of one before it |
| Players suspended for 2, 5 and 12 s | Fog nodes: 99.8% |
| Players suspended once for 20 s | Fog nodes: 73.9%, which is 5.3 s of each player |

**Edges** count what they send, and the counter was behind the loss. TCP, which the counter also omits, carried nothing in this run.

**Fog nodes** end the subscription of a silent player, and submit its last receipt after 15 s. A player that resumes sooner signs for the stripes in its
socket, and its higher count arrives first. After a longer suspension the serial is used, so the effect is that of a crash. The player never plays those stripes.

**Wrong guess.** The socket does not overflow: each run had the same 1,530 receive errors, with or without a suspension.

**Change.** The manual states both. A longer wait would only move the limit, and delay the credit of every crashed player.
