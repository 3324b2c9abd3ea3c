# A site could be drained and removed while its delivery files had no copy, and the export exited with 0.

Status: fixed. Area: Fleet.

**Found by** a tester of the change that made exports read the copies. After a site replaced the only one, the drain returned at once with 5 of 200 files copied, and the oldest
day exported 0 of 5 TB. If the next site was down during a match, the export lacked a quarter of it.

**Cause.** `DeliveryStore::is_copied` compared only the changes of the present process. A drain gave up on the copy after 15 s without a message, and nobody recorded that the copy was incomplete.

**Fix.** Earlier and adopted files, and a change of the next site, now need a confirmed copy too, and `drain` says if there is none. Each server stores until when its copy of the previous
site was complete, in `deliveries/copy_times`. The export names a site that was removed later than that, for the periods in between.

| Option | Verdict |
|---|---|
| `drain` fails without a copy | Most drains are for a restart, which must work while the next site is down or runs 0.4.0, and a backlog takes up to 100 minutes by estimate |
| The holder marks an incomplete copy | A holder that was down has had no chance to |
| **The holder records a complete copy** | Chosen. The lack of a record is the safe case |

**Cost.** One small write a minute. A drain after a restart waits up to 4 s longer. If the holder restarts between a site's stop and its removal, the export names that site for those days, although nothing may be missing.
A [partition](partitioned-site-is-removed-without-copy.md) has its own fix.

**Tests.** `DeliveryCopierTest.FilesOfAnEarlierProcessCountAsCopiedOnlyOnceTheNextSiteHasThem`, `DeliveryExportTest.NamesARemovedSiteWhoseCopyWasIncompleteInThePeriod`.
