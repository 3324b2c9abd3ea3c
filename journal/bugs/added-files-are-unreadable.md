# `deploy` installed an added file that the service could not read

Status: fixed. Area: Operation.

**Found by** model testers (`deploy_installs_unreadable_files.py`). A prefix table with mode 0600 stopped the scheduler's next start. With
`prefix_file` in a new deployment, `configure` also failed once for each site, because it had not yet created the later sites' directories.

**Cause.** `rsync` kept the mode and made root the owner. `configure` created a directory just before it checked that machine's files.

**Fix.** `deploy` lets the service's group read each file, and `configure` creates all sites' directories first.

**Test.** `test_private_prefix_table_is_readable_by_the_services_of_every_site`. The script passes.
