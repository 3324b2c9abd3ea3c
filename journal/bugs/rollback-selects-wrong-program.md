# A rollback blocked a later fix, skipped the last working program, or followed a full disk.

Status: fixed. Area: Operation.

**Found by** a model tester (`rollback_blocks_next_program.py` and `rollback_skips_last_working_program.py`), and the third case by a code review.

**Causes.** A rollback blocked the latest accepted manifest, whichever program that offered. Selecting the last confirmed program again deleted it as the
fallback. A failure to count a start counted as the program's failure.

**Fix.** The state has the failed program's hash. The last confirmed program stays the fallback while it is on trial again. A confirmed program counts its
starts in memory while the disk is full.

**Tests.** `RollbackBlocksOnlyTheFailedProgram`, `UndoneUpdateKeepsTheLastConfirmedProgram` and `FullDiskRollsBackNoConfirmedProgram`.
