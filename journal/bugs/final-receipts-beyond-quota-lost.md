# A scheduler dropped a failed node's last receipts if the account's quota was late.

Status: fixed. Area: Accounting.

**Found by** a code review, and not shown on real processes.

**Cause.** A receipt beyond the balance stays unused, because its node repeats it. A player sends its last receipts once, and after a power cut no node
repeats them. With 300 sites, the overdraft is only 625 kB.

**Fix.** The scheduler retries up to 300,000 such receipts for a minute, 5,000 each second. Messages that its rate limit or the network drops are still lost.

**Test.** `FinalReceiptBeyondTheQuotaCountsOnceAGrantHasArrived`.
