# `configure` without `keys/` created new keys, and `deploy` overwrote those of the running cluster

Status: fixed. Area: Operation.

A model tester found it (operator 7, `deploy_overwrites_keys_of_running_cluster.py`).

`configure` now refuses if `cluster.toml` exists and a key is missing or does not belong to it. That cannot help in an
empty directory, so each machine also checks: it accepts only a cluster secret that contains its own newest generation,
and is no earlier in the rotation. The operator's side sends hashes for that, so a foreign machine learns no secret. All
machines are checked before any is changed.

`test_other_keys_never_replace_those_of_the_machines` shows it. The script passes.
