# After a restore, a moved origin can count as a first deployment, and a new site admits revoked accounts.

Status: fixed. Area: Operation.

**Found by** a model tester, with the old origin and the old site off. The operator had run `configure` before restoring
`keys/`, or had restored a copy of the whole directory from before the first `deploy`.

**Cause.** A regression of [another fix](first-deployment-waits-for-absent-site.md). `never-deployed` stayed in both cases,
so the new origin did not wait for the old site's controls.

**Fix.** The file names its public keys and origins, and `configure` removes it if either differs.

**Cost and limit.** A first deployment waits for all sites if both its origins and its sites were changed before it. An early
copy that is deployed to an erased origin at the same address cannot be told from a first deployment. The manual's backup
does not include the file.

**Tests.** `test_restored_keys_are_no_first_deployment` and `test_early_copy_with_a_moved_origin_is_no_first_deployment`.
