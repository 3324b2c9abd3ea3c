# A restart while only a backup multiplex with other program numbers is connected changes the primary's channel.

Status: open. Area: Ingest and players.

**Found by** a code review of [backup-multiplex-changes-channel](backup-multiplex-changes-channel.md). It needs a primary
that also lists the number of the backup's program, and no `input_program`. A failover should have the same effect.

**Cause.** The state file and `OriginStatus` hold one program number. While no sender lists the first choice, that is the
fallback, because a permanent renumbering looks the same.

**Fix.** Not attempted. Both should hold the ordered list of choices.

**Test.** `SenderSelectionTest.ARestartWithOnlyTheBackupConnectedKeepsTheProgramOfThePrimary`, expected to fail.
