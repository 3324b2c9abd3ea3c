# A stolen site could raise the previous site's credit for good, and can still forge receipts.

Status: open. Area: Accounting.

**Found by** a code review.

**Fixed part.** A scheduler restored any higher copy from the next site. It now [restores only what its own disk has written](../delivery-files.md#a-stolen-site), unless that disk is
new, and `--exclude-site` drops all files of a stolen site. `StolenNextSiteChangesNoFileOfAnIntactDisk` shows it.

**Open part.** Receipt keys derive from the cluster secret, so a thief signs receipts that other schedulers credit, and uses up accounts' quotas.

**Attempt, on paper.** Each scheduler could derive the keys from its own secret. That fails twice. A player signs for the nodes of several schedulers with one key, so players of
0.4.0 would earn borrowed nodes nothing. And the thief can issue leases, for which an honest scheduler hands out its key. Receipts can thus be a site's own only once leases
and server channels are, which needs a key for each site.

**Test.** `test_receipts_from_the_files_of_another_site_earn_nothing`, which is expected to fail.
