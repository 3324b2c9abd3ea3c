# A backup multiplex with other program numbers changed the primary's channel permanently.

Status: fixed. Area: Ingest and players.

**Found by** a model tester (`program_choice_overwritten.py`). The primary listed the programs 1 and 2, and the backup 2
and 3. After a takeover and the return to the primary, viewers got its program 2. A regression of
[reconnection-changes-channel](reconnection-changes-channel.md).

**Cause.** `InputPipeline` had one choice, which the active sender's fallback selection overwrote for all senders.

**Fix.** The pipeline keeps all choices in order, and each sender relays the first that its PAT lists.
The list [outlasts a restart](restart-on-backup-changes-channel.md).

**Test.** `SenderSelectionTest.ABackupWithOtherProgramNumbersKeepsTheProgramOfThePrimary`.
