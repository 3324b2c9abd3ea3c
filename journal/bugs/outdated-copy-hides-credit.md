# A site that returned with an empty disk restored an outdated copy, which hid its later credit from the export.

Status: fixed. Area: Accounting.

**Found by** a model tester's random site changes, which once lost 0.8% with exit status 0. A repetition lost nothing, but its log showed a new disk that restored a file from a site that had been removed for three
minutes. A script of that order then exported 35% of the kernel's count: remove the next site, deliver, remove the site, add the former next site with its disk, and add the site with a new one.

**Cause.** A restored file is *frozen* and outranks all larger versions, because fog nodes repeat the receipts that the copy lacks. That holds only for the last confirmed copy. The first guess, that `drain` returns before the last receipts, was wrong.

| Option | Verdict |
|---|---|
| Rank closed files with frozen ones | A former machine also closes its file, whose last bytes the nodes have repeated |
| Freeze only what this process of the holder has copied | A holder that restarts while the site moves would count those bytes twice, as in `FormerMachineOfASiteAddsNothing` |
| **Store the version of the site list with the copy** | Chosen. If a list since then may have had another next site, the copy is *superseded*, and its files are restored as closed |

**Cost.** If the list changes twice while a site is down, and its former machine then returns with another id, the seconds without a copy count twice.

**Test.** `DeliveryCopierTest.CopyOfAFormerNextSiteHidesNoLaterVersion`.
