# The content keys of one match decrypted the start of the next

Status: fixed. Area: Access.

A code review found it. Edges hand out the next key in advance, and the origin advanced by one id after any time, even days.
A match change advanced nothing. A restart dated the key by the oldest chunk in the log, so a key could outlive its interval.

The origin now advances by two ids when the stream's match serial changes, at both the end and the start, after two intervals
without input, and at its first chunk after a start. A standby that has just replicated a live chunk of the same stream name
keeps the key.

| Option | Verdict |
|---|---|
| Derive the key from the match too | The chunk header, the log, the packager and `fetch` would all need the match |
| Advance by two at every new leader | Tried first. Every player would ask for the key during a failover, when it has the least time |
| Advance only at the start | The origin hears of it through the other servers, so the first chunks would have the old key |

Ids now run ahead of the rotation, so the id that an origin without any state takes from the clock counts four times as fast.
My first version counted every 2 s. That made `PlayerUpdate` one byte longer, and `BacklogTest.LossOfMostStripesAndRetransmissions`
then reported a starved player. The factor 4 leaves enough room, but that test is evidently at its limit.

Players need one more request after an origin's restart. An origin that is cut off from all other servers cannot change the key.

`ContentKeyTest` shows it, and `StandbyKeyTest` the failover. Two tests asserted the old step:
`RotatesKeyByOneAcrossRestart` now expects one more, and `expect_unbroken_chain` allows two at the first chunk of an epoch.
