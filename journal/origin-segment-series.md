# A second series of log segments

**Problem.** A segment is removed as a whole, but it held chunks with three different lifetimes. [Late input](bugs/late-input-fills-the-disk.md) stopped the stream for 20 s on a disk of 75 s,
and [an ended stream](bugs/ended-stream-fills-the-disk.md) kept all other streams' chunks around its own.

| Option | Outcome |
|---|---|
| A larger documented disk | Done first, for late input. No size suffices for ended streams, since each keeps 75 s of all the others |
| A log for each track | 160 syncs for each commit |
| Deleting a mixed segment on `ENOSPC`, and writing its live chunks again from memory | A crash in between breaks `durability` |
| Copying live chunks out of mixed segments in advance | By calculation, 0.8 GB more for 160 tracks, while the disk is fullest |
| Copying a stopped track's chunks into the live segment | They would be copied again every 75 s |
| A second open segment, for late and for moved chunks | Chosen. Each is copied at most once for each change of its segment's tracks |

The two series alternate, and only one write is in progress. A live chunk can therefore wait for one more sync. If the last sync took over 100 ms, late chunks share the live write as
before, because three syncs of 400 ms would reach the commit timeout and cause more late input.

A full disk may remove a late segment once its *input* is 63 s old. Late chunks are stored eight times faster than they arrived, so the stream time after a chunk gives a lower bound for that age.
Removing the oldest late segment unconditionally was rejected: a disk that another program fills for a moment would lose confirmed uploads.

**Results.** On a disk of 38 MB + 8 MiB, a stall of 50 s is followed by no interruption, where it was 21 s. An ended stream keeps 75 s, where it kept 47 s. The format is unchanged.

**Cost.** A stopped track's 75 s are written a second time.
