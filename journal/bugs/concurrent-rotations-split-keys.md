# Two simultaneous rotations both exited with 0, and left key files that the servers did not use

Status: fixed. Area: Operation.

A model tester found it (operator 13, `concurrent_rotations_split_the_keys.py`).

`rotate` compared only the number of steps, which is equal for two different rings, and ignored invalid files at an
equal number. It now also compares `key_ring_digest`, and counts invalid files as unconfirmed. That only detects the
split. To prevent it, each machine [checks the lineage](deploy-overwrites-running-keys.md) under a lock, and `copy-keys`
finishes the first machine before it starts on the others, so the loser has changed nothing. `status` and
`FogrelayKeysDiffer` report servers with other keys.

A code review found that `token operator` had no lock either, and replaced a credential before it knew that it could
write the new one.

The tests are `test_only_the_first_of_two_rotations_reaches_the_machines`,
`test_rotation_fails_if_the_servers_have_another_operators_keys` and
`test_operator_keeps_the_credential_if_the_new_one_cannot_be_written`. The script passes.
