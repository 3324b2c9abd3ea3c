# A machine that became another site doubled its former site's credit.

Status: fixed. Area: Accounting.

**Found by** a model tester (`reused_machine_doubles_credit.py`), without any fault.

**Cause.** Neither a directory nor a file named its site, and the export added the servers' sums.

**Fix.** The export [counts each name once](../delivery-files.md). A directory has its site id, so the checkpoint of another site is ignored.

**Wrong guess.** Selecting the largest version is not enough: the former machine can have bytes that nodes have since repeated at the new one.

**Tests.** `test_lost_disk_and_reused_machine_change_no_credit` fails with 0.4.0. See also `FormerMachineOfASiteAddsNothing` and `IgnoresTheCheckpointOfAnotherSite`.
