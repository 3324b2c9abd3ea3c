# After the only site, or two neighbors, had lost their disks, the export omitted their credit and exited with 0.

Status: fixed. Area: Fleet.

**Found by** the design review of [the delivery files](../delivery-files.md#what-remains).

**Cause.** No server knew that the files had existed, and a new disk looks like a new site.

**Fix.** Each disk records when the history of its site's files began, in `deliveries/history_times`. A complete copy and a restore pass that time on. The server states it in its replies to polls
for controls, and each origin keeps the earliest, for each cluster secret, so that a reused machine reports no loss. If no site has a history as old as that, the export names the site and exits with 1, for each period that begins before the present history.

| Option | Verdict |
|---|---|
| Compare the disk's age with the cluster's | A site that first starts late looks the same, as in [the session records](late-first-start-reported-as-lost.md) |
| The origin records its first contact | It compares two machines' clocks, and a site that is upgraded after the origin looks lost |
| Copy the files to the origins | It would also save the credit, but a scheduler has no channel to an origin |
| **The origin repeats the site's own time** | Chosen. Equal histories have equal times |

**Cost.** One optional field in the gossip reply, which 0.4.0 ignores. The credit itself stays lost. The export does not need the origins, so it notices nothing if none with the record answers, or if a disk
is replaced by an older backup of itself.

**Tests.** `test_export_notices_the_lost_disk_of_the_only_site`, `DeliveryExportTest.NamesALostDiskOnlyIfNoServerHasItsHistory` and `DeliveryCopierTest.NewDiskGetsTheHistoryTimeOfItsCopy`.
