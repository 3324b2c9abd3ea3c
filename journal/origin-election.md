# Electing the active origin: compare-and-swap, not a lease

## Problem

After the active origin is killed or paused, at most 3 s of input may go unpublished. The starting
design had etcd elect the leader through a lease. It also required that the leader keep publishing
without etcd, so an expired lease could not by itself end a leadership: the standbys needed their own
failure detector anyway. The question was whether the lease still earned its place.

## Options

Measured with three etcd 3.4.23 members on loopback, through the JSON gateway, asking for a TTL of
1 s; six grants each, and one more with etcd's leader killed right after the grant.

| Option | etcd's defaults | `--heartbeat-interval 50 --election-timeout 500` |
|---|---|---|
| TTL that etcd grants | 2 s | 1 s |
| Lease: from the last renewal until the key is gone | 2.11 to 2.47 s | 1.03 to 1.48 s |
| The same when etcd's leader dies too | 4.47 s | 2.40 s |
| Read and transaction on one key | 8 to 16 ms | 8 to 66 ms |

etcd rounds a TTL up to a minimum that follows from its election timeout, and a new etcd leader
extends every lease. With etcd on the origins' machines, one failure in three takes etcd's leader
along, and with default flags the lease alone then misses the 3 s.

## Choice

etcd holds one register, the newest epoch. The origins exchange statuses every 50 ms. A standby that
has not heard the leader for 500 ms, and has a peer that agrees, swaps in a higher epoch, provided
that the register holds nothing newer than the epoch it considers dead. Two candidates therefore
cannot depose each other in a chain. Safety never rested on the lease: replicas fence by epoch.

The gap is 0.54 to 0.59 s on separate machines and 0.03 to 0.09 s for a clean shutdown
([report](reports/failover.md)). The same 500 ms would be too short for origins more than about 200 ms apart.

Three details came from thinking through failures, not from measurements:

- A reply to the transaction can be lost. The value carries a random campaign id, so a retry on
  another member recognises its own win instead of burning an epoch.
- A leader that loses only its input does not resign. A standby with input preempts it. If etcd is
  down, the leader then still holds its epoch when the input returns.
- A proposed epoch is at least the current second of the wall clock. That keeps epochs rising when
  a cluster changes from one origin to three, and when etcd loses its data.

## The lone origin

Its epoch is a second of the wall clock that began after the process did, and it waits for that
second to begin. No earlier process can have used it, with or without a disk. Finer units would
shorten the wait, but 32 bits of 250 ms last only 34 years. The log and the edges' reports cover a
clock that was set back. The origin waits 400 ms for those reports; the two waits overlap.

## A wrong guess

On separate machines I expected the lowest live index to win every election, and wrote the first
fault plan around that. In one election origin 2 won instead of origin 1, and the next several faults
hit standbys. I did not find out why; the order is only a stagger of 200 ms. The second plan hands
the leadership to origin 0 before each fault.

## The origins' states and safety rules, at commit 2b6cfa8

| Role | Behaviour |
|---|---|
| Recovering | Every start, because a stale disk looks like a good one. Copies what the others have stored. Does not campaign, vote, or answer edges. It waits 1 s for both others, then proceeds with one. |
| Standby | Stores and acknowledges the leader's chunks, and fetches any stored chunk that it lacks. |
| Candidate | Has won an epoch. Waits until one standby has accepted it, and copies that standby's newest chunks. |
| Leader | Seals its input, and publishes what two origins have synced. Needs no etcd. |

A standby campaigns when it and one other origin have not heard the leader for 500 ms, when the
leader resigns or shuts down, or when it has had video for 500 ms while the leader has none. Origins
with video, no recent failure, a working disk and a lower index go first, in that order.

Timeouts decide only when to campaign. These rules keep the stream right:

1. etcd holds the newest epoch under `/fogrelay/<origin_public_key>/epoch`. A compare-and-swap gives
   each epoch to one process, so a sequence number never names two chunks.
2. An origin that knows an epoch acknowledges nothing to the leader of an earlier one. A paused or
   isolated former leader therefore cannot commit. A restarted origin acknowledges nothing until it
   has learnt the newest epoch from etcd or the other origins. It then acknowledges live chunks
   while it is still recovering, since that claims only what it has synced.
3. The two origins that start an epoch include one holder of every published chunk. The new leader
   publishes its predecessor's last chunks, if they can still be played, before its own.
4. The log is a set of immutable chunks. No chunk is ever truncated or overwritten.

## One input of the leader stops

When only the leader lost a rendition's input, it removed that rendition from the catalog after 0.7 s, and a standby took
over at about 1.05 s and listed it again. In between, every viewer of the rendition was moved down, and on a full system
most needed 15 s to get back. The mirror case was found by reading: a standby whose input had resumed less than 2 s before
it took over published a catalog without that rendition.

Both came from judging a rendition by one origin's input. A leader now keeps a rendition listed for 1.5 s more while a
standby reports more inputs, and a rendition with input that the published catalog lists is listed at once. With three real
origins and 122 viewers on a full system, nobody switches or skips. A shorter preemption delay was not tried: it would only
narrow the race, and would cause takeovers whenever an encoder's connections start at different times.
