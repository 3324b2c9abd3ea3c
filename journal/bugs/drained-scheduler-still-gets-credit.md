# `drain` returned while players still requested credit at that site

Status: fixed. Area: Accounting.

**Found by** a model tester, who exported and removed sites right after their drains. Nodes lost up to 6% of their bytes of 100 s.

**Cause.** A scheduler was drained once its pool was empty, but a player learns of a node's move only with its next renewal.

**Fix.** It is drained two renewal intervals after the last node with subscribers has left. Such a drain takes 3 to 4 s longer.

**Test.** `ShortIntervalCreditTest.DrainedSchedulerGetsNoFurtherCredit`.
