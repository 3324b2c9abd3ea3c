# A node that fetched a changed enrolment in a scheduler's outage discarded its receipts.

Status: fixed. Area: Accounting.

**Found by** a model tester (`new_enrolment_discards_receipts.py`): 0 of 8.0 MB were credited. It is now 100.0%.

**Cause.** A new identity replaces the node, which owned the receipts. By the code, a node that idled also dropped the open receipt of a held subscriber.

**Fix.** Each node [passes its receipts on](../receipts-outlive-faults.md), including the open ones.

**Tests.** `NewIdentityKeepsTheUnconfirmedReceipts` and `SuccessorSubmitsAnOpenReceiptAfterItsPlayerCould`.
