# A moved, replaced or restored origin left etcd without redundancy, and nothing reported it

Status: fixed. Area: Operation.

Model testers found four forms: operator 14, `moved_origin_loses_failover_silently.py`, and, under real systemd,
`replaced_origin_never_rejoins_etcd.py`, `two_destroyed_origins_cannot_be_replaced.py` and
`restored_origin_loses_failover_silently.py`.

`deploy` rewrote `ETCD_INITIAL_CLUSTER`, which running members ignore, and the monitor was content if any member
answered.

`etcdctl member remove` and `add` need a further package and a quorum, so they cannot replace two members. etcd holds
only an epoch, which the origins also know. `deploy` therefore creates a new cluster, with a new token and data
directory, whenever the members differ or one does not run. It does so only if all three machines answer, and stops all
members first, so that no old quorum remains. No origin can become active for those seconds.

Each origin now reads from every member. `origin_etcd_members_failing` is a problem in `status`, and has an alert.

`test_etcd_is_created_anew_for_a_moved_or_destroyed_origin` and
`test_stream_survives_killed_and_paused_leaders_and_the_loss_of_etcd` show it.
