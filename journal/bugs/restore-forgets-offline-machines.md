# After a restore, `deploy` never stopped a former machine that had been off

Status: fixed. Area: Operation.

**Found by** a model tester. A lone origin was replaced while it was off, and a current backup was restored. When the machine returned,
`deploy` exited with 0, but the former origin kept running, and kept its keys.

**Cause.** `keys/machines.txt` lists only the present machines.

**Fix.** `keys/former_machines.txt` lists those that `deploy` has not yet stopped. Only a restore reads it, so that deleting `machines/IP`
still removes a machine that is gone.

**Test.** `test_former_machine_that_was_off_stops_after_a_restore`.
