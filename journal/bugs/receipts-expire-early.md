# An outage of 9 minutes lost up to 43% of the held receipts.

Status: fixed. Area: Accounting.

**Found by** a model tester (`receipts_expire_before_10_minutes.py`).

**Cause.** The backoff is a quarter of a receipt's age, so the last attempt came at about 495 s, and the next after the expiry.

**Fix.** A node [probes the scheduler](../receipts-outlive-faults.md), repeats all once it answers, and holds receipts for 13 minutes.

**Test.** `ReceiptIsRepeatedSoonAfterAnOutageOfUpToTenMinutes`.
