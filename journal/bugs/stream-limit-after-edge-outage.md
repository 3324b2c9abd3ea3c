# After an outage of all edges, the stream limit can stop the earlier stream.

Status: fixed. Area: Access.

**Found by** a model tester: both edges paused for 32 s, 2 s after each of 10 accounts had started a second stream, and 5 earlier
streams were stopped. 93ab6606 has it too.

**Cause.** By reading: `PlayerLease::accept_lease` resets the admission time at a readmission, so `PlayerUpdate::session_age`
restarts. `StreamCounter` forgets a stream after 30 s, and then ranks the streams by their readmissions.

**Fix.** `PlayerLease::get_stream_age` counts from the first admission. By itself, that would let a device that returns for a
moment stop the stream that has replaced it. So a readmitted player states its full age only after 6 s, before it can be stopped
itself, and a player that was suspended beyond the grace period starts a new stream.

**Cost.** A player cannot tell an outage of its own network from one of the edges. A device that ran without a network, and then
plays for over 6 s, therefore keeps its rank too. Released players state no age, and are still ranked by their readmissions.

**Test.** `StreamLimitFaultTest.EarlierStreamContinuesAfterAnOutageOfAllEdges`. `DeviceThatResumesAfterASuspensionHasTheLaterStream`
and `DeviceThatIsOnlineAgainForFiveSecondsStopsNoStream` cover the two exceptions.
