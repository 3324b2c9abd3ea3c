# With a backup from before a rotation, `deploy` left all former machines running

Status: fixed. Area: Operation.

**Found by** a model tester, as the remainder of [restore-leaves-former-origin-running](restore-leaves-former-origin-running.md).
All roles moved with the restore. `deploy` exited with 0, gave the new machines the retired keys, and forgot the former ones.

**Cause.** `check_keys` took a later generation of the cluster secret for another cluster's secret.

**Fix.** A secret with the same first generation is of the same cluster, so `deploy` refuses before any change.

**Test.** `test_backup_from_before_a_rotation_is_refused_if_all_roles_move`.
