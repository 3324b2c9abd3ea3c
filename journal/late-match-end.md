# A late or unknown end of a match

[match-authority](match-authority.md) has replaced this design, except for the index queries.

## Problem

The largest family of wrong log entries in random schedules involved `end-match`. The seeds that we traced had nine causes, and reading the code showed a tenth. In each, a node
lacked a fact about the boundary: the player had no way to get the end record, the leader did not know when the operator had given the
command, or an edge named a chunk without knowing its match.

| Cause | Seeds | Trace | Fix |
|---|---|---|---|
| A denied player cannot ask | 100060102, 100061230, 100061810 | The record reaches the edges after `ended`. The next match has started, so the expired token opens no channel, and the `gap` stays for the rest of the run | [Index queries](#index-queries) |
| Nobody knows | 100050242, 100050690, 100050775, 100041021, 100063126 | The viewer exits, or the run ends, before any edge has the record | [A limit](#the-limit). The checker was wrong to demand the skips |
| The leader is cut off | 100043330, 100043581, 100063071 | It seals the break as a part of the match | [The record names the command's chunk](#the-leader-that-learns-late) |
| A session stops too early | 100063066 | It stopped 2 s after an edge's report. The record then named a chunk whose deadline was 45 ms ahead | The session goes on repairing until the record arrives, for at most 7 s. That deletes the separate state in which it only polled |
| An unsolicited status | 100050618 | An overloaded edge asks a player to move, and that status names the latest chunk, which is of the break | A status has no position once the index has ended the session's match |
| Two matches in one session | 100060255, 100061221 | Updates from before the admission name no match. After a break of 0.2 s the edge answers them for the next match, with its keys | The player discards a status or an offer of another match |
| A key continues in the break | 100061395, 100064575 | A standby has `end-match`, and receives the last chunk of a leader that has not. It took the key as that of its own serial, and continued it after the failover. With a short break, the next match would have had that key | A new leader compares the key's span records with its controls |
| A late admission | 100051335, and one of the generator below | The status of an admission arrives after a short break. The checker took the session for one of the next match | The checker dates it by the edge's acceptance |
| No start without a record | One of a generator | The player awaits its first keyframe. Only the end record made it start at the expired chunks that the edges name | An edge's report does so too |
| A lost span record | None | Found by reading: an edge without the control that lost the pushed end record named and pushed the break's chunks until its next poll | An edge takes no chunk that follows its index |

**A wrong guess:** we blamed 100050618 on the lost record, and fixed that first. The seed still failed, and its status had no echoed time.

## Index queries

| Option | Verdict |
|---|---|
| Keep the ended session's channel | The edge has one channel for an address, so the player could not join the next match. A restart of the edge also ends it |
| Open a restricted channel for an expired lease | It adds a state to the code that decides access, and does not cover the delay of up to 5 s between two sessions |
| A stateless query (chosen) | The records are signed, and fog nodes already relay them. The query is padded to the size of the largest reply |

A player sends queries only while its log has an open range, and only to edges without a channel, so they replace updates and add no load. The interval
starts at 2 s and grows to a minute, because the origins may be stopped for a whole break.

## The leader that learns late

| Option | Verdict |
|---|---|
| Excuse it in the checker, as "the match ends where the leader says" | Viewers would still count seconds of the break as skips |
| Each edge cuts where it got the control | A restart forgets that time, and an index query has no signed answer |
| Edges report the control's age in their polls | The leader can get the control from a scheduler before the first poll |
| The controls keep the operator's time (chosen) | That clock may be 10 s wrong, so the cut needs a bound |

`IndexRecord::match_end_sequence` is the last chunk before the command. The leader sets it only if that chunk is over 1 s old, and never
before a chunk that an edge has reported. The first version tested the age of the next chunk, and so kept one that a paused leader sealed just after resuming. An ordinary end is unchanged, and a wrong clock removes no chunk that a viewer could have played.

The record alone is not enough. A leader that returns serves the edges up to a second before it gets their controls, and players logged those chunks at once.
Five paths name a chunk to a player: statuses, checkpoints, direct stripes, refusals and fog nodes. Instead of guarding each, an edge whose controls
are ahead of its index takes nothing new of that track (`EndRecordWait`). It also repeats its previous publication proof, which would otherwise have
reported the discarded chunks. After `start-match` the wait ends 3 s after the first contact, so that a leader without controls cannot stop the next match.

## The limit

If no edge that the player reaches has the end record before the viewer exits, the player's input is the same wherever the match ended. A `gap`
is then the true record. The checker records who received which span record. It accepts the `gap` only if no edge named the chunk, the player did not
receive the records, and no edge that it knows held them for 5 s and seven round trips on a path without a fault or a lost packet.

A review rejected the first version of that rule. It required no fault, so a leader that never wrote the record was excused in every schedule. An edge now
counts as holding the record once the origins must have the control, unless a fault lies in the last 10 s.

`skip_logged_between_matches` was also vacuously true if the origin and all edges were cut off at once. No server that could have acted had the control, so
with no running origin the rule now needs every edge to have had it.

## Result

We disabled the roles' fixes one at a time, and expected a test in `match_boundary_test.cpp` or `content_key_test.cpp` to fail. The first versions of three tests
passed without their fixes: those of the lost record, of another match's status, and of the start without a record.

A generator that adds up to three faults of origins, edges or players around a boundary gave 600 severe schedules. Two broke a rule about a boundary: the vacuous
rule above, and a leader that had missed two breaks (`random-two-missed-breaks`). The controls then kept only the latest `end-match`, so the match ended at the wrong one.
About 670 further ones on later builds had one such failure, the paused leader above.

## What remains

- If the leader stays cut off for longer than its log's 75 s, the match ends at the edges' last chunk. The chunks from there to the command remain a `gap`.
- The controls keep the times of the last four breaks. A leader that misses more also ends the match at the edges' last chunk.
- A leader that misses both commands, and gets no controls for 3 s after its return, still puts the break into the match. `has_plausible_match_end` therefore stays.
- An edge that lacks the control too takes a returning leader's chunks, and reports them. They then belong to the match.

`late_leader_test.cpp` has expected failures for all but the second. Its match has 185 chunks, and the edges lose the leader 2 s before
`end-match`. The viewer's token expires during the match. Each test first runs without its trigger, and the viewer then plays 147 chunks and logs 38 skips.

| Trigger | Without it | Played | Skips | Error |
|---|---|---|---|---|
| The leader misses both commands of a 20 s break, and gets them 5 s after its return | After 1.5 s | 147 | 497 | 459 skips of chunks that follow the match |
| The same with a break of 1 s | After 1.5 s | 211 | 83 | The viewer plays chunks that follow the match, although its token has expired |
| One of two edges lacks `end-match` too, and the leader returns after 5 s | Both have it | 203 | 100 | The viewer plays chunks of the break, and logs others as skips |
| The leader returns after 100 s | After 60 s | 147 | 0 | The last 38 chunks remain a `gap`, although the edges answer |

With a break of 70 s, the first case also leaves a `gap` and no skip, as `has_plausible_match_end` intends.
