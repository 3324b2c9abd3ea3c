# A deleted delivery file returned from the checkpoint.

Status: fixed. Area: Accounting.

**Found by** a model tester (`deleted_delivery_file_returns.py`), who followed the manual.

**Cause.** The checkpoint is a redo log, and kept the latest files after their writes.

**Fix.** It is written again without them.

**Tests.** `test_export_refuses_an_altered_figure`, which ends with a deletion, and `DeletedFileDoesNotReturnFromTheCheckpoint`.
