# Servers supply the facts that a modified player could falsify.

In each case below, an honest and a modified player send the same message. Three
[earlier attempts](bugs/modified-player-exceeds-its-share.md) at a rule within one node failed for that reason.
`fakes/modified_player.cpp` misbehaves in all these ways. The unit tests, the simulator and
`test_modified_players.py` run it.

## False reports on fog nodes

**Problem.** A scheduler counted corruption reports and loss votes from any account. Three accounts without a ticket
banned an idle node, and 18 banned a full one.

| Option | Result |
|---|---|
| The node confirms the subscription | Not built: a corrupt node would withhold the confirmation |
| Look the account up in `DisclosureLimiter` | Not built: it forgets accounts, and a node's reconnection changes its key |
| The node signs its stripes, so that a report is a proof | Not built: a corrupt node would send a wrong signature, which proves nothing either |
| Each `SourceReport` repeats the grant's MAC of the account, the node and the hour | Chosen: no state, and one SipHash for each source. A subscription loses its vote after 12 to 13 hours |

**Wrong guess.** The receipt was expected to be the whole fix. It proves a ticket, not a delivery, and an account can collect
256 tickets. By arithmetic, 400 colluders among 40,000 viewers hold 25 tickets for each of 4,000 nodes, and 18 banned a full
one. So the old threshold now only demotes a node, which costs no capacity, and a ban needs 2% of the scheduler's viewers too.

**Cost.** In a full pool of 40,000 viewers, up to 800 players instead of 18 get a corrupt node before its ban. Each repairs
the chunk and leaves the node. With idle slots, a demoted node gets no player. In a pool for up to 125 viewers nothing changes, and
`smoke.toml` still bans both of its corrupt nodes.

## Streams of one account, and of one lease

**Problem.** The stream limit was off by default, and trusted the player. It counted only updates with `is_home`, dated them by
the player's clock, named a stream by the player's own id, and never stopped one that stated no age. A denied player could connect
again with its lease. One lease got a whole stream from every edge.

| Change | What it ends by itself |
|---|---|
| The lease holds the admitted player's id | A new `player_id` at each edge, or every few seconds |
| The edge's timer claims every session with a lease | Clearing `is_home`, using only repairs, and staying silent while stripes flow |
| After five claims with delayed updates, the edge dates updates by their arrival | A stopped clock, after 18 s. One delayed update still stops no stream |
| A stream without an age starts at its first update | `session_age` = 0 |
| Each claim counts stripes, and the scheduler charges them to a token bucket for the lease | Streams from many edges |
| A second bucket counts home edges | Several admissions under one `player_id`, after 300 s for two and 33 s for four |
| At most 32 starts in 30 s, for a limit of 4 | Many streams that are each shorter than the tolerated overlap |
| An edge remembers a verdict for 1 or 10 minutes | Connecting again |

A table of each lease's sessions, with a limit on their sum, was not built. A player that moves among three edges within
7 s would exceed it, because nobody reports a session's end. A sum of measured use needs no such table, and a lost claim only
favours the player.

The allowance is 3.75 streams and 1.75 home edges, with a burst of 75 s. Four streams become three after 300 s, and 300 after
their first claims. The verdict is no denial: the edge only becomes silent.

**Wrong guess.** The first version used 1.9 streams, because one edge sends a session at most 1.25, and 86 random schedules
gave no honest player a verdict. None of them had *repeated* outages of a downlink. A player that hears nothing asks several edges, and
its uplink keeps those sessions alive. On real processes such players got verdicts, and skipped 206 to 267 chunks instead of 100.
In the unit test they take up to 2.0 streams of direct stripes, 1.3 of repairs, 2.98 in total, and 1.18 home edges. A modified
player can pretend to hear nothing, so the allowance can fall only if the player duplicates less.

**From 3.75 streams to 2.** That allowance was high because the verdict was harmful: the edge fell silent for 10 minutes. The
player did not have to duplicate less; the verdict had to cost an honest player nothing. Excess stripes now never end a session. The
scheduler charges every claim, and throttles the sessions at other edges than the home edge for as long as the overdraft takes to repay.
Those edges still answer, and serve again at once if the player makes one its home. The limit on home edges is unchanged.

| Option | Result |
|---|---|
| Stop sending to a player that echoes no status | Not built: a player that returns from an outage would skip, and the promises call that a withdrawal |
| Count concurrent sessions, and end the third | Not built: a player that rotates through 300 edges never has a third for long |
| Throttle in proportion to the overdraft | Chosen: 2.0 ± 0.1 streams with 3 to 300 edges in the counter's test, and with 4 and 8 edges in a cluster, by direct stripes or by repairs |

**Wrong guess.** A burst of 40 s of one stream seemed ample. In three saved schedules, an unmodified player with 30 to 50% loss held four whole
streams for 20 s, and lost three of them, which is a withdrawal. The burst is 120 s, which such a player reaches after about a minute.

The mean holds, not each moment: the throttled edges return together for about 4 s. The expected failure had asked for at most two
streams after 10 s. That needs a burst below one round of claims, which an honest failover exceeds, so the test now measures the mean.
A claim also counts direct stripes over its whole interval; before, a player could release them just for the moment of the claim.

**Default.** 4 streams. `fogrelay up` writes one token that any number of test players share. Setting the limit to 0 there would
leave the default untested, and a token claim would also have to travel in leases, so the edges got `unlimited_accounts`.

**Transport.** Channels from 300 edges to 300 schedulers would be 90,000 handshakes, and every edge would search its 300 for each
unsealed packet. Reports are now single datagrams, sealed like gossip. A replay would charge an honest lease twice, so the
scheduler remembers nonces for 3 s. `StreamReportTest` measures a site of 40,000 viewers among 300: 601 datagrams and 4.6 Mbit a
second. Both ends together, with the test's own work, take 1.1% of a core. A longer interval for uncontended accounts was therefore not built.

## A false `lacks_replacement`

**Problem.** A node that has shed a player refuses newer players until that one has a replacement. A false message kept it closed
for 2 minutes, and renewals in the state `ending` for as long as its slot count did not grow.

| Option | Result |
|---|---|
| The player presents an edge's refusal | Not built: a fog node has no key that verifies it, and an edge would sign during its overload. Any full edge would also give a modified player one |
| `FeedStatus` says whether any edge may be starving a player | Chosen: one bit that edges already exchange |

A debt ends after 19 s without that bit, and a player that still renews gets its slot back if one is free. While an edge is
overloaded, silent or starting, the limit of 2 minutes remains.

## The limit on listed nodes, across a restart

| Option | Result |
|---|---|
| Store a count for each account | Not built: each restart would add the same nodes again, so four restarts exhaust a shared account in a pool of 70 |
| Store every account's nodes | Not built: 7 MB for each write at a full site |
| Store the node ids of accounts that know more than 64 live nodes | Chosen: exact for those, and empty for a single player |

## Result

`match-day-modified.toml` replaces 40 of the 4,000 players.

| Seed | Honest viewers carried, without and with | Mean bitrate, kbps | Nodes banned | Demotions at the end, without and with |
|---|---|---|---|---|
| 301 | 99.83%, 99.87% | 3,418, 3,384 (-1.0%) | 0 | 84, 141 |
| 302 | 99.90%, 99.87% | 3,423, 3,414 (-0.3%) | 0 | 79, 127 |

Each scheduler counts its own demotions, also of borrowed nodes. The checker reports stopped and revoked direct stripes, and the examples that we read were of modified players.
Two earlier runs each banned one honest node, because a ban counted only the connected viewers, of which early colluders were over 2%. Its threshold now uses the pool's capacity if that is larger.

With 50 modified players *added* to the audience, seed 1 banned no node, and the bitrate fell by 1.3%.

## What remains

- On real processes, repairs are charged slightly below their size.
- One lease can subscribe to any number of slots on the nodes that it knows. A fog node would need the account in each ticket.
- The claims moved `ShortfallTest.NoSessionEndsWhileTheEdgeIsFrozen` onto a failure that it could always have. After a freeze of 8 s,
  the edge's backlog lasts 8 s, and the test allows 7 s. Of four freezes from 8.00 to 8.61 s, two fail with claims and two without.
