# After a test signal, the origin relayed another channel of a multiplex.

Status: fixed. Area: Ingest and players.

**Found by** a model tester, who checked [backup-multiplex-replaces-single-program](backup-multiplex-replaces-single-program.md).
A signal with program 1 ended. A multiplex then listed programs 5 and 1, and viewers got program 1.

**Cause.** The preference for the number of a single-program stream never expired.

**Fix.** It ends when a sender connects after that stream has been silent for 1 s. A backup that starts so late needs `input_program`.

**Test.** `SenderSelectionTest.ATestSignalThatHasEndedSelectsNoProgram`.
