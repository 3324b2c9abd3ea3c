# Moving or rolling back a lone origin gave a control to another track

Status: fixed. Area: Operation.

A model tester found it. After the first of three tracks was removed, a declared rate moved to another stream. The ids were
only in the old machine's `tracks.json`, which earlier releases ignore.

`configure` now keeps the same record in `keys/tracks.json`, which backups include, and writes `track_id` for each track
whose id is not its index. All releases read that key. A handwritten configuration still needs `track_id` before a move.

`test_moved_origin_gets_the_earlier_track_ids_also_after_a_restore` shows it.
