# A machine that had lost a role kept running it, and received its new keys

Status: fixed. Area: Operation.

Two model testers found it: operator 6, `former_origin_receives_new_signing_seed.py`, and, under real systemd,
`moved_lone_origin_stays_active.py`, in which the old origin took a higher epoch at its reboot and every viewer stopped.

`configure` only added files, and `deploy` only copied and started. `configure` now removes what it generated before it
writes again. `deploy` stops and disables each generated service that a machine no longer has, before it starts any, and
deletes the keys that have left. It does the same on a machine that has left `deployment.toml`. If that one does not
answer, it says so, and tries again next time.

`rsync --delete` would be simpler, but would delete certificates that a renewal puts directly on a machine. Only the
names that `configure` manages are deleted. Keys now travel as an archive and are compared by content, since rsync could
skip a file of equal size and time.

The cost is that moving a lone origin interrupts the stream from `deploy` until the edges restart.

`test_moved_origin_stops_and_its_machine_loses_its_keys` shows it.

The first script passes. The second waits for ready edges before it restarts them, which needed the old origin, so it now stops at that
precondition. With the edges restarted right after `deploy`, it shows one active origin, and all six viewers play through the reboot.
