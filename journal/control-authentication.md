# Authenticating and storing match-day controls

## Problem

One request can freeze joins for the whole audience, and admin ports are plain HTTP on 600 rented
servers. A control must reach all of them in seconds, must not be undone silently by a restart, and
the operator must learn which servers missed it.

## Options for authentication

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| A bearer token | Each command sends it in the clear to 300 sites, and any listener then owns the cluster. |
| TLS with client certificates | Sound, but it adds a certificate authority and renewals to a deployment that has only three key files. |
| A MAC over the body and a timestamp | A recorded `freeze-joins` can be replayed within the clock tolerance, unless servers demand increasing timestamps. Then an operator whose clock is behind a colleague's is locked out. |
| A MAC over the body, the server's name and a one-time challenge | Chosen. It needs no clock and no stored replay state, and costs a second HTTP request. |

The challenge changes only when a request is accepted. With a new challenge for each GET, a client
without the secret could invalidate the operator's. Two operators can still race for one challenge; the
loser gets 409 and repeats. The MAC is keyed BLAKE2b, as elsewhere in the protocol. Responses are not
authenticated, so whoever controls the management network can hide a failure.

## Delivery

Controls go straight to each server. Distributing them through the origin would reach an edge that was
down, but it would also make the origin a dependency of the tool that is needed when origins fail.
Instead every control is idempotent, and `status` reports "only on 1 of 2 edges".

Each server has its own chain of requests. Fetching all challenges first would have been simpler, but one
paused edge would then delay every other by the 3 s timeout. With `tests/e2e/measure_operations.py`, a
control reached 64 edges in 0.05 s in each of three runs. With 8 of them paused the command took 3.01 to
3.02 s, one timeout and not eight.

## Storage

A server applies a control first and then stores it, so a full disk cannot prevent a freeze; the command
fails with "applied, but a restart would undo it". A damaged file stops the server from starting, because
starting without it would undo a revocation.

A drain is stored too. That adds `drain --cancel` to a rolling restart, but a machine that reboots twice
during maintenance does not attract viewers in between, and the step doubles as the wait for readiness.
It had one consequence that I had not planned for: `fogrelay up` waits for every server to be ready, which
a drained edge never is, and a stored site list names the previous run's ports. `up` now clears these two.

## What a drain gains

Restarting one of three sites, with 30 fog nodes and 10 measured viewers on loopback, three runs each:

| | Skips | Worst delay of any chunk |
|---|---|---|
| With `drain` | 0 | 108, 109 and 116 ms |
| SIGTERM alone | 0 | 160, 162 and 263 ms |

Failover alone already avoids skips here, where round trips are near zero and edges have room. So the
rolling restart test cannot rely on the absence of skips, and also asserts that a drained site carries no
lease, feed or fog node. The gain with real round trips was not measured.

On the demo cluster at its limit (27 playing, 10 waiting), draining one of three sites did not finish in 12 s:
the other edges had no room for the last direct stripes, so the draining edge kept sending them and nothing
was skipped. That run also showed "reserve left" rising from 11.6 to 19.8 Mbps, because it counted the
draining edge's idle egress. It no longer does.
