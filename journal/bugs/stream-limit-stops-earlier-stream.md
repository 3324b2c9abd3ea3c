# After a scheduler's outage, the stream limit stopped the earlier stream

Status: fixed. Area: Access.

A model tester found it (access 7, `stream_limit_stops_the_earlier_stream.py`): 5 of 12 earlier streams were stopped. Streams
were ranked by the arrival of their first claims.

A player now states the time since its admission, and [each claim](stream-limit-stops-only-stream.md) carries it. For a released
player, the edge that admitted it knows that time. Any other edge marks the start as unknown, and the scheduler does not stop such
a stream unless an earlier claim has dated it. That is the cost: a released player that has changed its edge, and whose scheduler
has then restarted, is not stopped. A final denial needs evidence.

`StreamEvidenceTest.StartsRankTheStreamsWhateverTheOrderOfTheirClaims` and
`StreamLimitFaultTest.StopsTheLaterStreamAfterAnOutageOfAllSchedulers` show it. The script passes: 0 earlier and 12 additional.
