# Credit counts twice when a removed site's id returns with an empty disk.

Status: fixed. Area: Accounting.

**Found by** a model tester, with the manual's steps only: a drain, `set-sites`, and a new machine with that id a minute later. The export rose to 121 and 126% of the kernel's count, and exited with 0.

**Cause.** Fog nodes keep a stored receipt until they hear that it is copied, which a drain does not await. The next site deleted the used serials when it adopted the removed site's files. The new scheduler
thus credited the repeated receipts.

**Fix.** The next site keeps an adopted copy for as long as nodes repeat a receipt. In case the returning site has another next site, a node also forgets a site's stored receipts when that site leaves its list. The tester's script gave 104 to 121% in three runs before, and 99.8% in three with the first part alone.

**Test.** `DeliveryCopierTest.RemovedSiteThatReturnsWithAnEmptyDiskGetsItsState` and `ReceiptDeferralTest.StoredReceiptIsForgottenOnceItsSiteIsRemoved`.
