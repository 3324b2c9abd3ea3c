# Thresholds of joining, admission and repair

The values at commit 2b6cfa8, as a baseline for simplifying these mechanisms. The constants in `src/roles` are
authoritative, and [docs/architecture.md](../docs/architecture.md) has the principles.

## Joining

1. The player asks an edge for admission. If told to wait, it asks up to three more, and waits in each
   one's queue. An edge admits its queue in order and tells the player at once, so retries (every 3 s,
   jittered) only keep the queue position.
2. The edge issues a lease, the content keys and a start chunk: the last keyframe, or the next one if
   that is less than 450 ms away or the edge cannot send the backlog in 1 s.
   A player too distant to fetch and repair the last one takes the next,
   and so does one whose downlink, measured on the first 18 stripes, could not fetch the backlog in 1 s.
3. The player shows the lease to its scheduler and gets a ticket for each of 20 fog nodes, plus up to two
   revocable extras while the pool has idle slots. A pool that falls short names lenders.
4. Whatever is still missing becomes *direct stripes* from an edge. They also bridge a search that is
   expected to take over 0.8 s.

Nodes use four edges, ranked by rendezvous hashing, and four schedulers, of which the first is their own site's.
Each edge's players are thus a sample of all pools. A node whose four
sites are all silent or draining tries the others, three at a time. An edge that lacks the stream refers its clients
to a neighbor that has it.
[docs/locality.md](../docs/internals.md#assigning-fog-nodes) has the order in which a scheduler chooses nodes and lenders.

## Admission

An edge admits a player only if this sum, with 20 more slots, stays within 98% of its capacity:

| Term | Source |
|---|---|
| Feeds | The fog nodes' requests |
| Direct stripes, and stripes that admitted players still lack | The players' renewals, every 2 s. A new player counts as 20 until it has found fog nodes |
| Reserve | `fog_loss_reserve` (5%) of its players' fog stripes; more where nodes are few or differ in size, since a cut takes whole nodes and may hit large ones |
| Repair | The measured rate, and at least `repair_reserve` (1%) of all stripes. Players with extras are exempt while a fifth of the fog is idle |

Capacity is the lesser of the configured cap and the egress that the edge measures, divided by the cost of
a stripe. That cost follows the greater of the declared and the measured stream rate. Queues absorb a peak
of up to 10% above the planning rate (`peak_absorption`) for up to 10 s.

An edge measures its egress with 10 to 40 probes a second, to eight fog nodes and four other edges in turn. Without
either it probes its players, of whom it needs five on UDP. When the median probe queues for over 35 ms, the capacity
becomes 95% of the delivered rate. It returns to the cap within about 5 s after the queue has gone.

Edges exchange their headroom twice a second with up to eight others. Each keeps free a part of the others'
deficits, in proportion to its own surplus, and none admits while any of them refuses an admitted player. An
edge also admits nobody for 3 s after a start, a pause or a loss of the origin.

Nor does any edge admit while players skip and an edge is saturated. Edges relay both observations, which last
2 s. The first holds if over 0.5% of the players of an edge and its neighbors have reported a skip within 2.5 s
or, while saturation is measured, have been silent for 3 s.
The second holds if an edge's probes queue, if it has sent over 90% of its capacity
for a second, if a neighbor's report queues for over
40 ms, or if a neighbor has been silent for 0.9 to 10 s. If that many viewers skip on their own bad links, the
failure of an edge therefore stops joins for about 12 s.

A player that finds no fog nodes costs an edge as much as 17 that do. The edge therefore queues joins by class
(three NAT types, TCP, edge-only), and learns which classes find fog nodes. While those keep arriving, the others
get a fifth of the edge, plus whatever the idle fog slots will not need as reserve. They get the rest once the
audience stops growing.

## Repair

A player learns how late each source's stripes usually are. A stripe is lost once a later one arrives from
the same source, or once it is later than usual and the source has paused. The player then asks the fog node,
if that has spare upload; then its home edge; then the other edges. A source that misses three chunks is
replaced by a direct stripe at once, and by another fog node when one is free.

The player also keeps a lower bound on each chunk's deadline. About two round trips before it, the chunk has been
asked of an edge that answered, or of two. If the player has heard of no new chunk and from no edge by then, it
requests the whole stream from two edges.

An edge sends feeds first, then stripes for admitted players by deadline, then catch-up for new players. It
drops duplicate and expired requests, and holds each player to 1.25 times the rate for which it plans. That
allowance shrinks once direct stripes wait for 0.5 s, and a direct stripe that is 1.4 s old precedes all repairs.
Feeds that have taken the whole egress for 1 s lose their backlog.

## Beyond the reserve

A shortfall spread evenly would ruin every player's chunks. A player that four edges decline asks them again
as urgent. An edge then completes those that it can from its margin. The others get a refusal with a retry time. They
stay admitted, and are restored before any join.

Their fog stripes are useless to them, so a refused player that lacks *d* stripes leaves all its fog nodes with a
probability of *d*/20, at once and after each further search. That frees about as many slots as the others lack.
Most of those are complete again before the deadline, and repair their gap. A player without stripes gets new ones
only from a pool that has 20. Nobody leaves a node while no scheduler answers.

An edge withdraws a grant in one case only: its probes queue or the stream exceeds its declared rate, the players
that it asked to move found no other edge, and a granted stripe has waited for half the playout deadline. It
withdraws the largest grants until the feeds and the rest fit, and admits nobody until those players are complete
or their grace period is over.

## Failures

| Failure | Reaction | Needs a scheduler |
|---|---|---|
| A fog node dies or freezes | Its players repair from edges, then take direct stripes. The scheduler names it for at most 3.3 s more | No |
| A fog node drops data | Players repair. Receiver reports demote the node, so it is assigned last, but it stays in use. A minute without receiver reports restores it | No |
| A fog node corrupts data | Players replace it when capacity is idle, or at once if it corrupts much. Accusations from a tenth of its players ban it | For the ban |
| A home needs its uplink | The node sees the queueing delay, lowers its rate and hands players over ([fleet.md](../docs/fleet.md)) | No |
| An edge dies, freezes or loses the origin | Fog nodes take their feed from a standby edge after two missed chunks. Players move their lease, and return later | No |
| An edge slows | It measures what its link delivers, and asks its largest users to move | No |
| A scheduler dies or freezes | Subscriptions continue. Fog nodes and joins go to the next one | |
| An origin dies | With three origins another takes over ([origin.md](../docs/origin.md)) | No |

A heartbeat counts from the scheduler's own timestamp that it echoes, so heartbeats that queued during a
pause prove nothing.

## Chunks and wake-ups

A full chunk has 27,148 bytes of stream, and a slot takes 206 kbit/s on the wire at 4 Mbps. A fog node holds one stripe
unless its share of the pool is so large that each player needs several from it.

To save wake-ups, a player lets datagrams wait in its socket; each keeps its arrival time. It sleeps until
its oldest chunk is likely to be complete, then reads at each 10 ms tick, or at once if it lacks only one
stripe or awaits a repair. The bench models this.
