# A restarted edge was ready, but admitted nobody while a script revoked accounts

Status: fixed. Area: Operation.

A model tester found it (operator 16, `restarted_edge_admits_nobody_during_revocations.py`).

The catch-up needed the latest digest of every peer to be merged, and each answer had a new one. By reading, a peer also
kept only its last four snapshots, which at 29 changes per second is shorter than a transfer.

A peer now counts as merged once any state that it reported during the catch-up is merged. Three such peers suffice if
they have caught up themselves, because among 600 a new one always answers. A peer keeps a snapshot while it is being
read. The catch-up also counts against readiness. A deadline would have brought back the timeout of K1.

Cost: up to 16 snapshots in memory instead of four, each until 2 s after its last use.

`GossipTest.CatchUpEndsWhileTheStateKeepsChanging` shows it. The script passes; its viewer played after 0.4 s.
