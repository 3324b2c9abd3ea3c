# After a restore, `deploy` never stopped a role that moved in the same step

Status: fixed. Area: Operation.

A model tester found it by reading. Only `machines/` recorded the earlier machines, and a backup omits its generated files.
`configure` now keeps a copy of `machines.txt` in `keys/`.

`test_origin_that_moves_in_a_restore_stops` shows it.
