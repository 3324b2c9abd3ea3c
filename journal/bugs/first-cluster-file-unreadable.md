# After a first `deploy` with a umask of 027 or 077, no origin starts.

Status: fixed. Area: Operation.

**Found by** a model tester, who ran the origin as the user `fogrelay`: "cannot read first-cluster.toml: Permission denied".

**Cause.** A regression of [another fix](first-deployment-waits-for-absent-site.md). `deploy` made that file with `cp`, and
installed it as root with the resulting mode.

**Fix.** It sets the mode, as `configure` does for its files.

**Test.** `test_installed_files_are_readable_with_a_strict_umask`.
