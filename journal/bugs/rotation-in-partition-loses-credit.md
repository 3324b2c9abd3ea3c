# A rotation during a partition invalidated the held receipts.

Status: fixed. Area: Accounting.

**Found by** a model tester (`rotation_in_partition_loses_credit.py`): 0 of 18.3 MB were credited.

**Cause.** A retired generation counted for 2 minutes, and nodes held receipts for 10.

**Fix.** Each node has [its own 2 minutes](../receipts-outlive-faults.md), which run only while its receipts arrive.

**Tests.** `RotationDuringAPartitionOfTenMinutesInvalidatesNoReceipt` and `EachNodeSubmitsReceiptsWithARetiredKeyForTwoMinutes`.
