# An edge's session is a variant with one transition function

## Problem

A session had an enum of four states beside `has_left`, `queue_position`, `admission_time`, `is_admission_reliable` and
`player_start_time`. Nothing kept a session from being queued and admitted at once: a repair request with a lease did that. The edge
also inferred a first join from four fields, which an admitted player that awaits its first keyframe sends too.

## Design

`SessionState` is `Idle`, `Queued`, `Offered`, `Discovering`, `Streaming` or `Left`, each with its own data. `get_next_state` is pure, and
one table test covers 9 states and 15 events. `PlayerSessions::apply_event` is its only caller, and derives both effects from the change:
leaving `Queued` erases the queue's entries, and losing the lease releases the reservations. The player sets `is_first_join` itself.

| Option | Verdict |
|---|---|
| A state `Held` | Not built. A closed channel changes nothing that was promised, and the session resumes in the state that it had. `HeldSessions` is a container |
| One message type for each request | Not built. A join, a renewal and a leave share the counts, the index requests and the limits |
| A variant in the player too | Not reached. `PlayerLease` has three states, and remains an enum |

## The order of the queue

A restarted edge ordered first joins by the running time that they reported, for 19 s. A modified player could pass others with that, and
returning viewers [lost their order](bugs/edge-restart-reorders-returning-viewers.md).

| Option | Verdict |
|---|---|
| The time in the queue lease | The first plan. That lease is also a credential, so issuing it to every waiting player would change which one a denied player presents next. It has 110 bytes |
| A `QueueTicket`: the time and a MAC | Chosen. It has about 20 bytes, and an edge sends it only until the player repeats it |

The ticket also gives a player the same position at every edge. A key rotation voids it, which matters only if the edge restarts too.

## Restarts

The edge that gives a predecessor's admission to a restart names that predecessor in the lease. Another edge that adopts the lease ends
the predecessor's session, and the scheduler [passes on its slots](slot-holders.md). A predecessor that has renewed since the lease was
issued was only out of contact, and keeps its session.

`transient-100000289`, in which half of the players restart together, skipped 874 chunks. With the lease and the scheduler's part it skips
none on seven seeds. A crashed predecessor must still be silent for 3 s, because until then it may be a second device.

When all players of a full cluster restarted together, one waiting viewer was admitted in between, and a player then skipped. With no fog
stripe in use, the ledger reserved 5% for the held ones, where six nodes need 17%. It now uses the planned ratio once most have left.
