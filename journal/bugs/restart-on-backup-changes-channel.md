# A restart while only a backup multiplex with other program numbers was connected changed the primary's channel.

Status: fixed. Area: Ingest and players.

**Found by** a code review of [backup-multiplex-changes-channel](backup-multiplex-changes-channel.md). A model tester found two more
effects: a stopped UDP sender kept the current program from being stored, and a primary that returned after a fallback lost its
first datagram.

**Cause.** The state file, `OriginStatus` and each new sender got one program number of the ordered list.

**Fix.** All three get the list. It holds four numbers, and a fifth replaces the oldest fallback.

**Tests.** `SenderSelectionTest.ARestartWithOnlyTheBackupConnectedKeepsTheProgramOfThePrimary` and
`APrimaryThatReturnsAfterAFallbackKeepsItsFirstDatagram`.
