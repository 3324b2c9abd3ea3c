# A backup reinstalled etcd certificates that had been renewed since

Status: fixed. Area: Operation.

**Found by** a model tester. `deploy` exited with 0, and all three origins lost their access to etcd, which a failover needs.

**Cause.** The check for older keys omitted the certificates.

**Fix.** Each origin records the authorities that it has replaced, and `deploy` and `copy-keys` refuse those. Adding `etcd-ca.crt` to
`deployed_hashes` would also refuse a new renewal, which is the only recovery, because no machine has the authority's key. Renewals by
an earlier release are not recorded.

**Test.** `test_backup_does_not_replace_renewed_etcd_certificates`.
