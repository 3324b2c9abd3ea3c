# A lost disk cost a scheduler's last minute and all of an edge's figures, and let receipts count twice.

Status: fixed. Area: Accounting.

**Found by** a model tester, whose run with two emptied disks exported 95% of the fog bytes and 78% of the edges'. A code review found the rest.

**Cause.** A run that emptied one of two sites' disks after 50 of 90 s had 75% and 66%. The scheduler's copy was up to a minute old, nodes had dropped the receipts
since then, and edges had no copy. With the fix it has 99.9% and 99.2%.

The used serials had no copy either, so a modified node could repeat 30 minutes of receipts, and a scheduler with an empty disk refused the keys of a just retired generation.
A restart with a full disk lost what was only in memory.

**Fix.** The next site [copies the checkpoint with the files](../delivery-files.md), from memory and every 2 s, also for edges. Nodes keep their receipts until then.
The checkpoint has its time, so a scheduler that was stopped for over 40 minutes accepts no retired key. A cluster of one site still has no copy.

**Tests.** `test_lost_disk_and_reused_machine_change_no_credit` fails with 0.4.0. See also `LostDisksNeitherLoseNorDoubleCredit`,
`EmptyDiskGetsTheCheckpointAndDoesNotReplaceItsCopy` and `CopyOutlivesARestartWithAFullDisk`.
