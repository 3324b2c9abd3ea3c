# After a restore, `configure` and `deploy` reinstalled a replaced login key.

Status: fixed. Area: Operation.

**Found by** a tester. The operator had copied the newer public key from a machine, as the manual says. Tokens of the replaced key then played, and the current ones were denied.

**Cause.** `configure` derived the public key from the backup's private key again, and `deploy` knew both versions.

**Fix.** `configure` records each public key that it derives in `keys/deployed_hashes`. It refuses a private key whose public key is recorded and has been replaced.
The records of `deploy` alone were not enough: a backup from before the first `deploy` has none.

**Test.** `test_restore_does_not_reinstall_a_replaced_login_key`.
