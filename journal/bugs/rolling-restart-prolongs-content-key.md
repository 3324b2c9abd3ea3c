# A rolling restart of three origins prolonged the content key, and a revoked player's access.

Status: fixed. Area: Access.

**Found by** a model tester. With an interval of 150 s, a revoked player that reached only fog nodes played for 346 s. The
limit is 300 s.

**Cause.** A restarted standby dated the key by its oldest logged chunk, or by its start if its disk was empty. As the leader,
it continued the key from that time.

**Fix.** A new leader dates the key by its first chunk. If the log no longer has that, it advances to the next key at once.
Players have that key already, so it costs no request.

**Test.** `StandbyKeyTest.RollingRestartDoesNotProlongTheKey`.
