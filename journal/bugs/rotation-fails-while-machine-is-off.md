# With one machine off, keys could not be rotated, and nothing could be deployed

Status: fixed. Area: Operation.

A model tester found it (operator 5, `rotate_fails_while_one_machine_is_off.py`).

`xargs` abandoned the remaining machines after an exit status of 255, and `rotate` failed on any status of its sync
command. `deploy` now first asks every machine, updates those that answer, and exits with 75 if only the others are
missing. `--skip-unreachable` accepts that status. My first version accepted any failure and relied on the servers'
confirmations, but nothing confirms for the enrolment service, and a refusal of foreign keys must stop the rotation.

The scripts have outgrown string constants, and are now files that shellcheck reads.

`test_machine_that_is_off_does_not_hold_up_the_others` and
`test_rotation_skips_a_machine_that_the_sync_command_cannot_reach` show it. The script passes.
