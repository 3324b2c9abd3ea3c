# `status` missed skipping viewers and full disks, and `fleet list` did not say that it was incomplete

Status: fixed. Area: Operation.

A code review found them (K27, and the full disk of K1). They have no script.

Skips were left to the operations page, because one status has no history. Edges do count the players that skipped in
the last 2.5 s, so `status` now uses that, with the alert's threshold. It also reports state that cannot be stored,
invalid or differing keys, failing etcd members, and an edge or scheduler that hears no peer. `FogrelayStateNotStored`
is the alert for the first.

A scheduler still lists at most 50,000 nodes, which is twelve times its share of the national fleet. `fleet list` and
`fleet summary` now exit with 1 at that limit; that check has no test.

`ClusterProblemsTest.OneStatusShowsViewersThatSkip`, `NamesFullDisksOtherKeysAndLostEtcdMembers` and
`NamesAnEdgeThatCannotCatchUpButNoOrigin` show the rest.
