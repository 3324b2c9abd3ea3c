# If a site was removed while it was cut off from the next one, the export omitted its uncopied files and exited with 0.

Status: fixed. Area: Fleet.

**Found by** a code review of [the record of complete copies](drain-succeeds-without-copy.md).

**Cause.** The holder cannot tell a stopped site from one that it cannot reach, and counted the copy of a silent site as complete. `drain` did say that the copy was missing, and the export
did name the site if a copied file was still open.

**Fix.** A snapshot states whether its site is drained, and `drain` waits until the next site has that snapshot. Only such a copy stays complete while the site is silent. Any other is complete up to
the last contact, and the export names the site for the days from then to its removal.

| Option | Verdict |
|---|---|
| `drain` stores the missing copy at the other servers | It misses a removal without `drain` |
| The origins record when they last heard each site | A scheduler can credit receipts without reaching an origin |
| **Only a drained site counts as stopped** | Chosen. The lack of a record is the safe case |

**Cost.** After the removal of a dead site, the export exits with 1 for those days although nothing may be missing. Adding the site again with an empty disk, and draining it, ends that.
A drain that is cancelled during the partition is not noticed, and neither is a gap whose holder loses its disk after the removal.

**Test.** `DeliveryCopierTest.CopyOfASilentSiteStaysCompleteOnlyIfThatWasDrained`.
