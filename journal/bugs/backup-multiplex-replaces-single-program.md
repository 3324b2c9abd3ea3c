# A backup multiplex relayed another channel, although it listed the primary's only program.

Status: fixed. Area: Ingest and players.

**Found by** a model tester. The primary sent program 2, and the backup 1 and 2.

**Cause.** A stream with one program made no choice, because it may be a test signal.

**Fix.** Its number is now the first candidate of a multiplex, but only if that program has video.

**Test.** `SenderSelectionTest.ABackupMultiplexRelaysTheOnlyProgramOfThePrimary`.
