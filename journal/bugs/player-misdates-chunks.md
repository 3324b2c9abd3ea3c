# A player misjudged the age of chunks and offers, so it requested too late, skipped too early or left skips unlogged.

Status: fixed. Area: Ingest and players.

**Found by** the simulator. The tests are in `LateRequestTest`.

| Schedule | **Cause.** | **Fix.** | **Test.** |
|---|---|---|---|
| 9800151 | A second edge that was catching up with the origin named a start of 1.9 s ago, and no later chunk | The backlog counts up to the newest chunk of any edge | `DeclinesAnOldStartFromAnEdgeThatIsCatchingUp` |
| 9800203 | An announced admission had waited in TCP. The first reply corrected the clock, but not the deadlines | It moves them too | `FirstReplyCorrectsTheDeadlinesOfADelayedAdmission` |
| 9800473 | Direct stripes that were requested in the tick after a status counted as a request for its chunks | They must be requested before it | `GrantThatWasRequestedAfterTheStatusReplacesNoRepair` |
| 9801562 | A restarted edge read the origin's clock through a one-way delay of 800 ms, and the player skipped by it | For 2 s after such a step, skips follow the previous clock | `SkipWaitsForTheLaterOfTwoEdgesClocks` |
| 9801311 | After a suspension of 23 s, the player took an offer from its socket, and left a track that had resumed | It ignores an offer long after its last request | `IgnoresAnOfferThatWaitedDuringASuspension` |
