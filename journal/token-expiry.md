# Expired tokens and stepped clocks

## Problem

Every new channel needed a valid token. Login services issue tokens for 5 to 60 minutes, so the first outage or
edge restart after that ended playback for good, and no status showed it. Tokens over 1,000 bytes were refused.
Servers also sampled the wall clock once, so one that started with a wrong clock refused valid tokens and leases
until it was restarted. The choices below are reasoned, not measured.

## How long a viewer goes on

| Rule | Verdict |
|---|---|
| Until the token expires | A login service that fails under the load of a final would end every stream at its next reconnect |
| While leases are refreshed | Unbounded: a closed account could watch for ever |
| Leases open channels for 4 hours after an edge last accepted the token | Chosen. It outlasts a match |

No server closes an open channel, because the `admission` promise lets the system end no session.

A player presents its token on open channels every 5 minutes. Without that, a player that had renewed its token
for a day on one channel would hold a lease with no access left. Sending only when the token changes would do
nothing for a long-lived token.

## Tokens of 4 KiB

A token is split into fragments of 1,024 bytes, which leave together. At 30% loss, all four of one attempt arrive
24% of the time, so the server combines attempts. It holds at most 4,096 incomplete credentials and evicts the
oldest: refusing new ones would let about 20 hosts keep the table full. A lease has 72 bytes, so reconnects never
need fragments.

## The wall clock

The driver now gives the roles a function that returns the clock's present offset, and a channel keeps its access
limit on the monotonic clock. That leaves the leases already issued.

| The clock was | Effect after the correction | Remedy |
|---|---|---|
| Slow | Leases are expired, and schedulers ignore them until the next refresh, up to a minute later | An edge that sees a step puts a new lease in every status for 10 s |
| Fast | Leases last too long | The same, and a lease that gives access for over 28 hours is refused |

A lone origin's election still uses the offset at its start, only to wait for the first second in which no earlier
process can have run.

## The next match

A player whose token expired between two matches played the second one, because its channel had been opened in time. A
lease opened channels for 4 hours, so a modified player did not even have to stay connected.

| Rule | Verdict |
|---|---|
| Close every waiting channel at `start-match` | All viewers would repeat their handshake at the kickoff, and a lease would still open the new channel |
| A token must be valid at each admission | It would drop viewers from a long queue, and a returning viewer during an outage of the login service |
| A token must have been valid when this match started | Chosen |

The start time is a [replicated control](control-replication.md), and only a start that follows an end sets it, so a
repeated `start-match` evicts nobody. The lease keeps its format: its access limit, less 4 hours, is a time at which its
token was valid. An edge that closes a channel under this rule refuses that viewer's old leases for 10 s. Without that, a
released player would present the same lease for ever, since it tries its token only after a denial at connect.

## Forged denials

The denials that stop a player for good had no MAC, so anyone on the path could send one. They now end with one, which
released players ignore. Without it, the packet counts as a reset. The cost is that a released *server* can no longer stop
a new player: it still refuses it, and the player runs out of keys.
