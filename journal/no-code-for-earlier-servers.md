# No code serves the servers of earlier releases

## Problem

Up to 0.3.0, each release ran beside the previous ones, and a server could be rolled back on its own state. That took
branches in the election, the log reader, the leases, the packager and four commands. No schedule of the simulator runs two
releases, so those branches had little testing, and some of them also applied to a current peer.

## Options

| Option | Result |
|---|---|
| Keep one release of compatibility | Rejected. Protocol version 3 refuses version 2 at the handshake, so the branches cannot run for their purpose |
| Also delete the migrations | Rejected. The stored data of every release must open whole |
| Delete what serves a running program, and keep what reads stored data | Chosen. The way back from an upgrade is the operator's backup |

## What the branches did to a current cluster

These were found by reading, while deleting each branch:

| Branch | Side effect |
|---|---|
| An origin without `retained_sequence` is of an earlier release, and has one page of ranges | A current origin has none until it removes its first chunk, so a standby took a full first page for the last |
| `status` ignored the start times of matches | It did not report an edge that had missed a whole break |
| `status` never reported an isolated origin that is catching up | The same for a current origin |
| A leader uses a reserved epoch only after both peers have stated that they omit it | It needed a status from both since its own start |
| An overflow URL that expires on the hour has no match | The edge moved such an expiry by 8 s |
| A lease holds its serial in the low 20 bits of an expiry time | Both times were up to 1.05 s late |

## What stays

These read stored data: `control_migration`, the `time_us` argument in old audit logs, an `updated_identity.toml` without
`base_token`, etcd's value with three fields, and the chunks of 0.1.0.

The etcd keys of rotated signing keys are no longer read. An origin of 0.2.0 may have stored its newest epoch only there, but
the logs hold that epoch too, and the case equals an etcd that has lost its data.
