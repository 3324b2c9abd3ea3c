# A fog node that restarted while its scheduler was down lost all its receipts.

Status: fixed. Area: Accounting.

**Found by** a code review; the manual stated it as a limit.

**Cause.** They were only in memory.

**Fix.** The node [stores them](../receipts-outlive-faults.md) at its exit, and once a minute while they are overdue.

**Tests.** `test_node_keeps_its_receipts_across_a_restart` fails with 0.4.0. `ReceiptFileTest` covers the file.
