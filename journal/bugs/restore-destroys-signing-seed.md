# After a restore, `deploy` overwrote the only current signing seed, and exited with 0.

Status: fixed. Area: Operation.

**Found by** a model tester. The backup predated a rotation, and `deploy` named only `cluster_secret`. Once the operator had copied that file, `configure` failed, but `deploy` installed the
backup's `signing_seed`. No origin could start again.

**Cause.** `deploy` never looked at `signing_seed`, and `configure` marked its failure only after the checks of the keys.

| Option | Verdict |
|---|---|
| Refuse if an origin has a seed that `keys/` lacks | A rotation drops the retired seed, so the script would need the ring's rules a second time. An origin that is off is not asked |
| Run `--check` on each machine | The files would have to be installed first |
| **Run each service's `--check` on `machines/IP/`, before any copy** | Chosen. No machine has a newer ring, and the origin's check requires that ring's seeds. It also covers an empty or malformed key file |

`configure` stores its own path in `program-path` for that, and marks the directory before it reads `deployment.toml`. The refusal names both files.

**The same kind.** A backup replaced a renewed TLS key in `machines/IP/keys/`, because only six names had a history; now all files have one. And a machine that had been off could have a version between the backup's and the
current one, which `deploy` called newer, so the manual's advice overwrote the current key. Each machine now keeps the hashes of the versions that it has had, and `deploy` learns those that its own version has replaced.

**Cost.** One start of the program for each service, on the operator's machine, in `deploy` and `copy-keys`.

**Tests.** `test_restore_does_not_replace_the_signing_seed_of_a_rotation`, and the three tests after it. `test_backup_does_not_replace_a_key_file_that_has_changed_since` wrote the word `second` as a key, and now writes valid keys.
