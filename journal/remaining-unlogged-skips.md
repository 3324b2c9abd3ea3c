# The remaining unlogged and false skips

Of 300 schedules with controls from seed 100,010,000, 13 broke a rule about the log or about access. Together with `random-1295` and one
later seed they have seven causes. Four are fixed, and with them 11 of the 13.

## Fixed

| Cause | Seeds, less 100,010,000 | Trace | Fix |
|---|---|---|---|
| A start in the break | 34, 97, 133, 177, 217, 271, 287 | `start-match` goes to no origin, so the leader learns it from the edges, in one trace 0.8 s later. The player passed over every chunk of the break, including the first keyframe after its admission, and so started an interval late. Before the next span's record it passed over none, played from a keyframe of the break, and logged a chunk of the break (34) | The edge has the control and the index, and names no past keyframe of an earlier serial. The player's rule is deleted |
| An offer to an ended match | 89 | The edge authorized the peer again for each repetition of a pending `TrackSwitch`, which then had the next match's latest chunk and keys. The player moved its end to the next record, and played chunks of the break | The edge keeps the session's match, and offers nothing in a later one |
| A dropped range | 159 | The next session limited the ended match's range, and a checkpoint covered it before the end record existed. No record counted as an implausible record, and 75 chunks were not logged | The range stays open until the record arrives |
| The checker missed an acceptance | 4, 254 | The product was right. The edge's recorder kept `is_admitted` when the player id at an address changed, so the second account seemed never to have been admitted before the freeze | A new player id is a new acceptance, which the rules for shortages now see too |

## What failed

The first fix of the start kept the rule in the player, limited it to the chunks before the admission, and made the log omit skips in
the break. Seeds 34, 177 and 271 then had unlogged skips: a session that has started in the break owes every later chunk.

## Open

| Cause | Seeds | Trace | Options |
|---|---|---|---|
| `ended` precedes the end record | 100010118, 100010187 | The edges are cut off from the origin at `end-match`. The player reports `gap` and `ended`, and the viewer exits 2 to 4 s later, before the next session has received the record. No edge had named the chunks | We tried to withhold `ended` for the grace period. 100010187 then passes, but five tests fail, because viewers wait 15 s whenever the origins are stopped or a stream is renamed; it was reverted. Omitting the restart delay would make the whole audience reconnect at once, and helps only if the partition has ended. The promise may have to say that `gap` is the log here |
| A start in the break, without a leader | 100011117 | The edges are cut off from the origin across `start-match`. Two chunks after the edge's latest one precede the command, and arrive expired. The player logs them | No record says when the operator gave the command. Sending `start-match` to the origins, like `end-match`, would shorten the leader's lag, but the player would also need the record before it logs |
| A chunk without an age | 1295 | The only edge with the stream has 6% of its capacity. Its stripes arrive 2.8 s old, and its statuses do not arrive. The player can date a chunk only by its first stripe, and so skips it a playout deadline after that | A stripe carries no age. Adding one changes the wire format |

`random-14000941`, `random-15003146` and `random-15005557` still fail, and were not traced again. `random-100000247` has the first open cause
and now passes, although no change aims at it; 100010187 replaces it.

## New schedules

Of 200 from seed 100,011,000, none has an unlogged or doubled skip or a wrong access, and one has a false skip (100011117). Sixteen
others break other rules, 14 of which also fail without these changes. The other two are not traced: 100011125 (`join_unanswered`) and
100011160 (19 skips after a restart). The 10,000 schedules were not run.
