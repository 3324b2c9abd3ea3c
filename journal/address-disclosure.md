# Limiting the homes that one account can list

## Problem

Each ticket names a fog node's address. The limit of 75 tickets, refilled at 10 a second, belonged to a channel,
so an account that reconnected could list a whole pool. The figures below are arithmetic.

## Options

| Limit per account | Against a pool of 4,000 | Honest players |
|---|---|---|
| The same token bucket | All listed in 7 minutes | The fourth simultaneous player on a trial token waits |
| A slow bucket of distinct nodes: 256, then one in 10 s | 976 in a match | A shared account cannot replace its nodes after a power cut |
| 256 distinct live nodes | 256, plus replacements | Chosen. Known nodes cost nothing, and a failed node frees its entry |

256 is about eleven players with no node in common. Further players of the account share those nodes.

A filter in the matcher is not enough for that. The matcher scans the 160 emptiest nodes, and the nodes that an
account knows are fuller, because they carry its players. At the limit it therefore also matches from the
account's own list. In the unit test, 100 channels of one account each get their 20 tickets from 256 of 600 nodes.

The table is limited to 96 MiB, about 210,000 ordinary accounts (460,000 with [smaller entries](scheduler-cost.md)), and forgets the least recently active first.

## What remains

Schedulers share no state, so an account that asks all of them learns 256 nodes of each pool: 6% of pools of
4,000, and as many again after 2 hours. The token bucket stays per channel, where it limits one player's demand.
