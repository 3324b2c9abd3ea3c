# Restarts of players overcommitted a full cluster of small edges.

Status: fixed. Area: Delivery.

**Found by** a model tester, as a regression of [the fix for restarts](restart-finds-no-room-at-its-edge.md). On 16 sites of
6 Mbit/s, 30 restarts raised 117 admissions to 125. Restarted players starved, and so did another viewer after a 4% cut.

**Cause.** A player of another edge takes a leaver's fog slots, which frees a whole stream there. The leaver's edge reports a
deficit, but the others counted every surplus against it, including the remainder below one stream that each full edge has. So a
waiting viewer got the freed stream, and the restart had only remainders, most of them at edges that it could not reach.

**Fix.** Each step left the admissions of the tester's case at:

| Step, each on top of the last | Admissions |
|---|---|
| Only the surplus beyond one stream covers a deficit | 122 |
| An edge keeps whole streams for its share of a deficit | 119, 121 |
| Idle fog slots cover a held stream only beyond what the edge's players with direct stripes could take | 121, 122 |
| Each deficit counts as whole streams | 118, 120 |
| Direct stripes that a settled player replaces with fog stripes stay reserved until the reports have arrived | 117, 118 |

**Cost.** While some edge is overcommitted, the cluster keeps up to two streams per edge free. An edge hears eight neighbors, and
the leaver's edge may cover the stream by itself, so a waiting viewer is still admitted now and then.

**Test.** `RepeatedRestartTest`, and `HeadroomExchangeTest.KeepsWholeStreamsForADeficitBesideSurplusesBelowOneStream`.
