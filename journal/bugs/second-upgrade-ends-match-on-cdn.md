# After a second upgrade from bb1ba53, the origin's stored `end-match` ended a running match on the CDN

Status: fixed. Area: Operation.

A model tester found it. Packagers answered 410 until the first edge was upgraded. bb1ba53 sends `start-match` only to
edges, which pass nothing on, and its origin does not rewrite `controls.json`.

An origin now writes the file `stopped` when it exits. If its log is newer at the next start, an earlier release has run,
and the origin forgets the ended streams with their versions. An edge that still has `end-match` returns it. An undo with
a new version could have started a match that had really ended.

A rollback is not detected if the origin was killed before it. The 410 then lasts until the first edge is upgraded.

`test_origin_takes_end_match_from_the_edges_again_after_a_rollback` shows it.
