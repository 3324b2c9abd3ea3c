# Accounts of delivered bytes

*Replaced in part* by [credit requests](bugs/credit-lost-when-node-changes-scheduler.md), and those by [receipts](receipts.md).

## Problem

A broadcaster that rewards homes, or settles with ISPs, needs bytes per box. A box's own counter is its owner's word.
Players already reported bytes per source for the ISP metrics, but any account could name any box, a player's last
interval was never reported, and nothing was stored.

## Which reports count

| Option | Why not |
|---|---|
| Those on the boxes in the scheduler's pool | Any viewer can credit any box. A box that moves to another pool in a drain earns nothing for the players that it keeps |
| Those on boxes that the disclosure limiter lists for the account | That table is lost in a restart, so subscriptions that continue would earn nothing for the rest of the match |
| A receipt in each grant, which the report echoes (chosen) | It costs 5 bytes per grant and per reported source: 20 bytes per second of a player's uplink |

Only the last was built. A receipt is a 28-bit MAC of the account and the box, under a key in the scheduler's state
directory, so it outlasts restarts and key rotations. Only its issuer can verify it, so no byte counts twice.

An owner with a viewer's account can still lie about their own box. Comparing the sources of one report proves nothing,
because the liar writes all of them, and the scheduler does not know the stream's rate. The limit is therefore 25 Mbps per
account and scheduler: the highest supported rate with all extras. That bounds collusion, and does not prevent it.

Players now send a last report when they leave, and carry the bytes of a dropped source into the next report. Without
that, each subscription would lose 2.5 s on average. Reports are not repeated, so the figure is low by the loss rate of
players' uplinks. Cumulative counts would mend that, at the price of state for 800,000 subscriptions per scheduler.

A revoked account cannot send its last report. In the match-day test, where it is one of 18 viewers for 30 s, that left
single boxes up to 0.2%, 0.9% and 2.6% short in three runs. Crediting a revoked account would defeat the remedy against
collusion, so the loss stays, and that viewer of the test plays from edges alone.

## Storage

Each process rewrites one file of its own per UTC day, every 4 s, from a second thread. It reads none at its start, so
a damaged file cannot stop a scheduler; only the export fails, and names the file. An export that lacks a server writes
nothing by default, because a short total looks like a right one.

## Results

| Measure | Result |
|---|---|
| Credited bytes against nftables counters, 16 boxes through a match day | In three runs, the worst box was 0.02% short, and the edges were exact. They first seemed 0.57% short, because the output hook counts a segmented batch as one packet |
| A scheduler killed just after a write, and restarted at once | 2.2 s of deliveries lost, of a bound of 18 s |
| `fleet export --by box` and `fleet summary`, 1.2 million boxes on 300 mock schedulers | 2.9 s and 2.8 s, in 190 MB |

## What a box could have sent

The limit per account was the only one. A receipt never expired, and needed neither a running box nor a match, so one
ticket could earn 270 GB a day for ever.

| Option | Verdict |
|---|---|
| A rate limit for each ticket | 800,000 entries per scheduler, and an account can get ten new tickets a second |
| The stream's true rate as the limit of a slot | Five times tighter at 4 Mbps, but schedulers have no catalog, and would have to take the rate from the box |
| An allowance for each box, which its heartbeats fill by its used slots at the highest supported rate | Chosen, with receipts that expire after 12 hours |

An unmodified box now bounds what a modified player can credit to it, and nothing is credited between matches. An owner
who modifies both is still limited only by the account's 25 Mbps. During a drain, a box keeps its players but sends its
heartbeats elsewhere, so the scheduler repeats its last count. A box that fails over from a running scheduler loses the
credit for the subscriptions that it keeps.

Exports by match assign bytes by time. A report names no stream, and an edge has one counter, so simultaneous matches
share a name instead of getting figures that would be guesses.
