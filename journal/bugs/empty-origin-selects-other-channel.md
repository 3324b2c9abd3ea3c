# A lone origin that started with an empty disk while its program was out relayed another channel.

Status: open. Area: Ingest and players.

**Found by** a code review: K4, the remainder of [an earlier bug](reconnection-changes-channel.md).

**Cause.** The choice of the program was only on that disk.

| Option | Verdict |
|---|---|
| Relay nothing while an earlier program of the PAT is absent | It stops every receiver that extracts one service and keeps all tables. |
| Put the choice into the stream index | It would survive the edges' restarts, but changes the signed and stored records. Not built. |
| Edges repeat the choice in their polls | Chosen. Each `OriginStatus` already gave it to them. |

**Fix.** A lone origin that has recovered no chunk takes the first choice that an edge reports, even in place of its own. An origin with a log ignores the edges, whose
choice can be older. The field is new in protocol 3, and older origins ignore it. Each edge stores the choice in `input-programs.json`, with the cluster's key, so it outlasts the edges' restarts too.

**What remains.** A restarted edge reports the choice only for a track whose id is unchanged. If the first edge arrives after the origin has selected, which takes 0.7 s during an outage, the other channel is relayed until then.
The report is not signed, so a stolen site can name another program to such an origin. `input_program` avoids all three.

**Tests.** `LostProgramTest.LoneOriginWithAnEmptyDiskLearnsItsProgramFromAnEdge`, `LoneOriginLearnsItsProgramFromARestartedEdge`, and `test_origin_that_restarts_during_an_outage_keeps_its_program`.
