# An export omitted all credit of a removed site, and exited with 0.

Status: fixed. Area: Accounting.

**Found by** a model tester (`export_omits_dead_site.py`). A third of the total was missing, although the next site had a complete copy.

**Cause.** Only a file's owner ever read its copy. For the same reason, a copy stayed at the former neighbor if the site list changed while a disk was lost.

**Fix.** The export [reads the copies](../delivery-files.md), and their holder adopts them. If the site stopped during deliveries, the export names it and exits with 1.

**Tests.** `test_export_keeps_a_removed_site_and_names_a_dead_one` fails with 0.4.0. `RemovedSiteKeepsItsCreditAlsoIfTheNextSiteLosesItsDisk` and `ExportNamesASiteThatHasDiedDuringDeliveries` cover the parts.
