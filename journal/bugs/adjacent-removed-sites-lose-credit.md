# Removing two sites with adjacent ids omitted the first one's credit, and the export exited with 0.

Status: fixed. Area: Fleet.

**Found by** a tester of the change that made exports read the copies. A quarter of the bytes were missing, without any fault.

**Cause.** The first site's only copy left with the second, and the export did not know which sites had been removed.

**Fix.** Edges keep the time of each removal for 400 days. The export names a site that left within 2 minutes of the holder of its copy, unless it has a file of that
site. The files are still on both machines. Refusing the drain of two neighbors was rejected, because most drains are for a restart.

**Tests.** `DeliveryExportTest.NamesARemovedSiteOnlyIfItsCopyHasLeftWithIt`.
