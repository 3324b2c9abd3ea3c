# A disk stall of just over 1 s lost video, and nothing reported it.

Status: fixed. Area: Origin.

**Found by** CI on a new machine, where two tests' outputs omitted a part of the input after a disk stall of 1,041 ms.

**Cause.** The origin resigned once a commit took 1 s, and its next term stored the uncommitted input without sending it. That path neither
logged the discard nor counted it in `origin_discarded_input_bytes_total`, so the alert stayed silent, also after a slow failover.

**Fix.** A commit [may take 1.25 s](../disk-stalls.md). A new term logs and counts the input that it is too late to send.

**Wrong guess.** That the stall had blocked the origin's main thread, and the input shaper had discarded the backlog. That discard was logged.

**Tests.** `LoneOriginTest.DiskStallOfASecondDelaysChunksAndLosesNone`, `LoneOriginTest.LogsAndCountsTheInputThatALongDiskStallLoses` and
`test_player_gets_every_byte_through_a_sync_of_1041_ms`.
