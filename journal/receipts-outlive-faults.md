# A held receipt outlives a new enrolment, a rotation, an outage and a restart

## Problem

The manual promised no loss in an outage of under 10 minutes. A tester lost all credit to a [new enrolment](bugs/new-enrolment-discards-receipts.md)
and to a [rotation](bugs/rotation-in-partition-loses-credit.md), and up to 43% to an [outage of 9 minutes](bugs/receipts-expire-early.md). A node's
[restart](bugs/node-restart-loses-receipts.md) lost all that it held.

## Options

| Question | Options | Choice |
|---|---|---|
| How a new node gets the receipts | One collector for all nodes of a process, or a list that one node leaves to the next | The list. The file needs it too, and it includes the open receipts |
| When to write the file | For each receipt: by estimate 50 MB a day in matches. Only at an exit: a power cut loses all | At an exit, and once a minute while a receipt is 36 s old. A healthy node writes nothing while it runs |
| How a node notices a scheduler's return | Cap the backoff at 30 s: by estimate 12 kB/s for 174 subscribers. Or probe | An empty report every 6 s, after 30 s without an answer. The first answer makes all receipts due |
| How long a node holds a receipt | 10 minutes leave no time for the backlog, which takes 64 s by estimate. Keys expire after 30 | 13 minutes |
| How long a retired key counts | 2 minutes, or as long as a node holds a receipt. The latter came first, but gave a thief 13 minutes, and `test_forged_fog_token_and_receipts_end_after_a_rotation` allows 2 | Within 13 minutes, each node may submit such receipts for 2 minutes. Gaps count as at most 6 s |

The file has each receipt's age, and no date, because a router may boot with any. A scheduler refuses what has expired meanwhile.

## What it costs

A thief can choose the 2 minutes within the 13 after a rotation. In an outage, a node with 174 subscribers writes by estimate up to 0.4 MB a minute.
A crash in an outage still loses the last minute, and an outage beyond 13 minutes the older receipts: memory and flash need some bound.
