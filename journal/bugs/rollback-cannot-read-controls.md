# After a rollback, no server started once `controls.json` exceeded 1 MiB

Status: fixed. Area: Operation.

A model tester found it (operator 3, `rollback_cannot_read_stored_controls.py`), with 10,000 revoked accounts and 7,000
revoked nodes.

The versions and the other roles' controls were in the file that release 0.1.0 reads with a limit of 1 MiB.

A state that fits is stored as before, so that 0.2.0 keeps its versions after a rollback. A larger one goes to
`controls-overflow.json` first, and `controls.json` then has only the role's controls and a marker. Earlier releases
drop the marker when they write, and the next upgrade merges both files. Always using two files would have been simpler,
but each rollback to 0.2.0 would then have lost the versions.

Cost: two synced writes for each control while the state is large.

`ControlFileTest.EarlierReleaseCanReadAndChangeTheLargestState` shows it. The script passes with both earlier releases.
