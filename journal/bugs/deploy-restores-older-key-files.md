# `deploy` replaced the login key and the operators' keys with those of an older backup.

Status: fixed. Area: Operation.

**Found by** a model tester, who restored a backup from after the last rotation. `deploy` exited with 0. A replaced operator
credential and a replaced login key worked again, and the valid ones, whose last copy was on the machines, were lost.

**Cause.** `deploy` compared only `cluster_secret`. The other key files have no generations, so nothing ordered their versions.

**Fix.** `keys/deployed_hashes` lists every version that the directory has deployed, and each machine notes what it was given.
A directory that does not know a machine's version is refused, with the file's name. File times were no option, because a
restore resets them. A machine that 0.2.0 deployed has no note, and accepts the first deployment.

**Test.** `test_backup_does_not_replace_a_key_file_that_has_changed_since`.
