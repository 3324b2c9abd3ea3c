# Repeated elections put the epoch ahead of the clock, which can stop viewers or give an epoch two leaders.

Status: fixed. Area: Origin.

**Found by** a model tester. After 60 s without large packets between the origins, the epoch was 334 s ahead. New origins with
a new etcd then took a lower one, and running players played nothing. In another run, the leader froze in a campaign without etcd, and the
others were rolled back to 93ab6606. One of them won the next epoch, in which the leader then resumed too.

**Cause.** A regression of the [reserved epochs](leader-pause-without-etcd-stops-stream.md): every election added at least 8.

**Fix.** A winner reserves epochs only if its clock is at least 8 s past the previous epoch. Otherwise it reports
`has_free_successors`, and the next election adds 1. The lead now stays within 7 s, and a replacement would have to finish within
that time. [etcd keeps earlier releases out](rollback-wins-reserved-epoch.md) of the reserved epochs.

Delaying elections would bound the lead too, but would prolong outages.

**Cost.** Such a winner [cannot resume without etcd](leader-without-reserved-epoch-needs-etcd.md).

**Tests.** `ReservedEpochTest.RepeatedElectionsStayNearTheWallClock` and `EpochAheadOfTheWallClockReservesNoSuccessor`.
