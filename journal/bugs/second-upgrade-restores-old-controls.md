# A second upgrade after a rollback ended the running match, and undid revocations

Status: fixed. Area: Operation.

A model tester found it (operator 1, `second_upgrade_restores_undone_controls.py`).

Release 0.1.0 rewrites `controls.json` only on the servers of a control's role, and drops the versions. The origin kept
its copy of the edges' controls from before the rollback, with versions, and that copy won.

A server that finds a file without versions now takes them from its audit log, in which 0.1.0 records each control with
its time. A key gets a version only if the file's value agrees with the last request for it, so a file that was deleted
during the rollback undoes no revocation.

| Other option | Why not |
|---|---|
| Keep a second file with versions, and date the differences | Release 0.2.0 wrote no such file, so its users who have rolled back would still be hit |
| Date every control by the file's modification time | A server that missed a revocation and then got another control would undo it everywhere |
| Store no other role's controls | A single site with a lost disk would lose them when the origin restarts |

Cost: the first start after such an upgrade reads up to 64 MiB of audit log. A server without that log behaves as before
until it merges with one that has it. Upgraded packagers follow the origin's stale copy until the first edge is
upgraded; that is by reading, and has no fix, because no upgraded server knows better.

`ControlFileTest.ControlsFromARollbackWinOverTheStoredOnesOfAnotherRole` shows it. The script passes with 0.1.0 and with
0.2.0 as the earlier release.
