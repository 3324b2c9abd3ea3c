# A key rotation during a player's outage left its skips unlogged for good.

Status: fixed. Area: Player.

**Found by** a tester. The player was offline across a new epoch and the following `rotate`, and never logged the old epoch's last 17 chunks.

**Cause.** A player accepts only records of keys that are not retired, because a retired key may be stolen. The record that ended the epoch had such a key, so its chain never linked.

**Fix.** Each span record has a hash of the previous one, and a held record proves its predecessor. Replies are newest first, and a rotation starts a span. Signing the
retained records again was rejected: that is 160,000 signatures and writes for each rotation, and gives one id two encodings.

**Cost.** 19 bytes for each span record, in a field that 0.4.0 ignores. Its players keep the bug, and so do records that 0.4.0 has written.

**Tests.** `StreamIndexTest.RecordOfARetiredKeyIsAcceptedOnlyByItsSuccessorsHash`, `IndexReplicationTest.RecordsOfARetiredKeyReachANewEdge`.
