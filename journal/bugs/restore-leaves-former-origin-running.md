# After a restore, `deploy` left a former origin running, and gave its successor an older key

Status: fixed. Area: Operation.

**Found by** a model tester. The backup preceded a new `input_passphrase`, and the origin moved with the restore. `deploy` exited
with 0 and forgot the former machine, which kept its signing seed.

**Cause.** Since [deploy-restores-older-key-files](deploy-restores-older-key-files.md), `check_keys` had one status for a newer
key file and for another cluster's keys. For a former machine, `deploy` assumed the latter.

**Fix.** A newer key file has its own status, which `deploy` refuses before any change, also on a former machine. A former machine
that is off cannot be checked until it returns.

**Test.** `test_backup_does_not_replace_a_newer_key_file_of_a_role_that_moves`.
