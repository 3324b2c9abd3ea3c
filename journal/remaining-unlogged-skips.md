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

## Open after the first pass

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

## Second pass

We ran about 740 schedules from seed 100,040,000, and traced every failure of a rule about the log, about access, or about a delivered chunk.
There were 15. The saved schedules and 34 seeds that failed at `70b4fb0` added the other rows. Seeds are given less 100,040,000.

| Cause | Seeds | Trace | Fix |
|---|---|---|---|
| `ended` precedes the end record | 351, 538, 703; 100010187, 100000247 | As above. It was also 5 of about 230 severe schedules from 100,041,000 | An edge's `ended` status says how long it has lacked the origin. The player then stops playback and leaves its fog nodes, but polls its edges for up to 7 s before the notice |
| A key that nobody sends | 347, 382, 475, 578, 738; 100030104 | The match's last chunks have a new key, after a restart or a leader's late `start-match`. An `ended` status had no keys | It has the requested key, if the channel was authorized for that span's match and the end is recorded. A [restart keeps the key](bugs/fog-only-player-lacks-key-of-new-epoch.md) |
| A start in the break, without a leader | 130; 100011117 | An edge admits for 1 s after it has lost the origin, and names a latest chunk that precedes `start-match` | It admits only once an origin has confirmed its latest chunk after the control, or the index has the new match. That takes one poll of 100 ms |
| An announcement to an ended match | 460 | After a break of 0.2 s, the edge announced the next match's keyframe and key to a session of the previous one | As for offers: the edge compares the session's match |
| A stale report | 615 | Over TCP, the break's last `ended` status and the admission arrived in one read. The player ended its new match 2 s later | A report counts only if it follows the admission |
| A distance across epochs | 38 | The limit of 1,024 chunks on a missed end compared sequence numbers of two epochs, and dropped 40 skips | It counts the chunks |
| A wait for an expired chunk | 446 | After a pause, the player waited 2 s for the header of an epoch's first chunk, which had expired | No wait for an expired chunk |
| A held skip | 10097, 10371, 1295 | **We had blamed the chunk's unknown age, wrongly.** The skip was on time, but the log held it for 300 ms, since no status had put the chunk into the match | A direct stripe proves the match, unlike a repair: an edge pushes no chunk of a break, and ends its grants at a new match |

About 350 severe schedules from 100,043,000 then showed three more causes, and a [flood of updates](bugs/updates-flood-in-a-stall.md):

| Cause | Seed | Trace | Fix |
|---|---|---|---|
| An admission in the break | 100043313 | The first announcement was lost. Its repetition came in the break, and had no key | An edge announces nothing in a break |
| A hidden sign of the break | 100043323 | A paused player verified chunks of the break without a key, and then one of a later epoch. The log looked only at the newest, and released three held skips | It remembers the newest in the match's epoch too |
| A stale denial | 100043511 | An account was revoked for 1 s during its player's outage. An edge repeated the denial on the closed channel 10 s later, which stopped the player | A restoration turns those denials into resets |

Six errors were the simulator's:

| Seeds | Error | Change |
|---|---|---|
| 186 | No server received `end-match`, but the harness gave `start-match` the next serial, which ends the match | The checker counts that as an end |
| 557 | An origin that was cut off from everything sealed chunks with the old key. With no reachable origin, "every origin has the control" was vacuously true | Those uses of a key do not count |
| 5, 137, 557 | `direct_stripe_revoked` excused an ended match's stripes only until `start-match`. After a break of 0.2 s, sessions outlast that | It excuses a session that was admitted before the end of that break |
| 100041331, 100043415 | A returning player is denied, is restored, and then learns that its match had ended. The checker looked for a cause only after the denial | It looks from the last play on |
| 118 | Since the old session first reconnects, a player can wait to rejoin just before its change of account. The checker then judged the chunks between the accounts | It excuses them as after any such change |
| 15003146 | After a pause of over 20 s, the browser's driver closes its connections and discards their input. The harness recorded the first stripe before that | It tells the driver of the pause first |

### The timeout of `ended`

The first attempt waited whenever the record was missing. This one waits only while the edges lack the origin, and not if they have shown
that the encoder had stopped. We also considered polling after the notice. It leaves a recorder that stops at `ended` with the same gap.

Of ten schedules with this cause, all passed with a timeout of 15 s, and eight with 7 s. `EdgesAreIsolatedForAWholeBreak` requires the notice
within 8 s, and the viewer meanwhile reads that the broadcast is interrupted, so it is 7 s. No timeout covers a permanent partition.

### The counts of `fogrelay sessions`

| Bug | Cause | Fix |
|---|---|---|
| Too many plays after SIGTERM | The output ends at the next frame, but the player counted the rest of a released keyframe interval. Without a hold, one run counted one chunk too many | `PlayerOutput::accepts_chunks` closes the log |
| Too few after a pause and a change of account | The edge had closed the channel, so it dropped the leave message: 124 of 175 plays after a pause of 9 s | The old session first gets up to 2 s to reconnect |

Repeating the old totals in the next session, with the old lease as proof, would also cover a partition. It changes the protocol, and was not built.

### Result

On the same 740 seeds, 37 schedules failed before and 22 afterwards; the second run includes other changes of the roles. The 15 failures
of the log, of access or of a delivered chunk became one: 343 skips one decodable chunk at 30% loss, which is not traced. Seed 118 was new, and
is the checker's error above. These seeds guided the fixes, so the rate on new ones is higher: the two most frequent open causes below
occurred in 3 of about 350 new severe schedules.

### Still open

A [later pass](skips-across-sessions.md) closed 15005557, 15002351 and 15008741.

| Schedule | Trace |
|---|---|
| 100041021, 100043033 | The edges lack the origin for over 7 s after `end-match`. After `ended`, the viewer exits, or its expired token is denied. Its log has a `gap` from the first missed chunk, which is all that it knows. [Now a limit](late-match-end.md#the-limit) |
| 15005557, 15002351 | With 30% loss, no edge names the chunks before the session ends. The log has a `gap`, but the checker finds that losses do not explain every unanswered request |
| 15008741 | As 15003146, but the discarded stripes are from fog nodes, which the harness still records as received |
| 15003853 | Over TCP with 30% loss, chunks from index 64 on were skipped although they arrived. We suspect that their short headers preceded the status that names their epoch. Later changes hide it |
| 100043330, 100043581 | A lone origin is cut off from everything across `end-match`, and goes on sealing. The index then puts those chunks into the match, and players log them, some before their deadlines. A record that names the last chunk before the operator's command would fix it, and changes the protocol. [Since fixed](late-match-end.md#the-leader-that-learns-late) |
