# Controls as state of the cluster

## Problem

Each control went from the operator's command to each server, and nowhere else. A site that was added later admitted
revoked accounts, and an edge that was down during `end-match` served the match again. `status` printed "only on 1 of 2
edges", as a note. `tests/e2e/test_control_replication.py` fails on bb1ba53 for that reason.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| In the origin's signed catalog | One writer and a total order, but no control works while the origins are down, and between matches they often are. Schedulers have no link to an origin |
| In etcd | A lone origin has none, and 600 rented servers would need access to it |
| Servers fetch from each other's admin addresses | No server knows those, and they are on a management network that need not connect sites |
| The dashboard repeats controls | It is optional, has no credential, and cannot act before a new server admits a viewer |
| Servers merge their states over their UDP ports | Chosen. Every server already has the site list and the cluster secret |

## The state

Each control has a key, such as `revoked_nodes/1701`, and a version. The higher version wins, and an undo keeps its key.
One version for the whole state would have been smaller, but a revocation sent during a partition would then erase one
sent to the other side.

The version is the operator's clock, so that all servers derive the same one from one request, and need no transfer.
It is raised above the key's previous version, so a slow clock cannot lose to an older request. A clock that is over 10 s
off is replaced by the server's. The site list keeps its own version: a stale server can accept an older list, and with
a timestamp it would have spread that.

Files of bb1ba53 have no versions. Spreading all of their content would let one stale `end-match` end a running match at
the moment of the upgrade. Only revocations and the site list spread. The rest stays local until a control replaces it.

My first file format had all roles' controls at the top level. After a rollback, a scheduler would have reported an
ended match that no command of that release sends it an undo for. They are now under `other_roles`.

## The exchange

Each server polls one peer every 250 ms for a digest, and downloads the whole state if it has not merged that digest.
Deltas would save bytes only when 10,000 accounts are revoked, where the state has 0.76 MB. Parsing and merging run on
another thread, and the role's thread only copies the result.

The packets are sealed datagrams, not channels. A server has one channel per source address, and edges already use theirs
for headroom reports, so a channel would have needed a second socket or code in each role. Nothing is pushed: a recorded
push could make a server request pages from a forged address. Requests are padded to the size of their replies.

## The gate

Until a server has caught up, `ControlReplica` drops viewers' connect packets and freezes joins. Freezing alone is not
enough, because the holder of a lease passes it. The server has caught up when it has merged every state that it has
heard of, and

- all peers have answered, or
- a peer that is itself current has answered, and 200 ms have passed. The edge and the scheduler of a new site would
  otherwise confirm each other's empty state. Or
- 2 s have passed. Peers of bb1ba53 never answer, so waiting for ever would stop a rolling upgrade.

The last rule lets an isolated server go on with its stored controls. Such an edge has no stream either. When an origin
answers again, it answers the poll too, and the gate closes until the merge.

## Results

| Measure | Result |
|---|---|
| An edge with an empty disk, 4 sites on loopback, from its start to the merge; three runs | 54 ms with one revoked account; 427, 447 and 505 ms with 10,000 |
| A change at one of 100 servers, in virtual time | Reaches all within the test's 5 s |
| Two sites upgraded from bb1ba53 one server at a time, without a drain, and rolled back; one run | No skip at the one player during the upgrade, and the same controls throughout |

Not measured: 600 real servers, and paths with real round trips.
