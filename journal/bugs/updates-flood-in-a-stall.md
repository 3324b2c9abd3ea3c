# While the input stalled and an edge drained, a player sent over 1,000 updates a second

Status: fixed. Area: Delivery.

**Found by** reading the trace of schedule 100043330 for another reason. No rule limits a player's requests.

**Cause.** Without a chunk for 1 s, an unavailable edge's status made the player ask two edges for all stripes. The other edge's status
cancelled that. Each change sent two updates, whose replies caused further changes. The player also reported a `gap`, although nothing was lost.

**Fix.** The player keeps the time at which an available edge last had the origin. It lacks the stream only if that is over 1 s ago, and an
unavailable edge has answered since. In that schedule, the worst second of the stall has 5 updates instead of 1,260.

**Test.** `StalledInputTest.DrainingEdgeCausesNoFloodOfUpdates`.
