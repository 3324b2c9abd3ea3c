#One playback log

## Problem

A skip passed `ReleaseLog`, `Timeline` and `MatchFollower`. Each created, held or dropped skips, and only the first counted them.
After a change of account, players logged 4, 9 and 7 skips, and `sessions` showed none.

On 0.3.0, 16 of 6,000 severe schedules left 544 skips unlogged. With controls in the simulator, 27 of 300 schedules left skips
unlogged, 5 logged a break as skips, and 5 played a moment twice.

## Design

`PlaybackLog` outlives sessions and subscriptions, and counts an event where it emits it. The sequence numbers that its position
passes without a play or a skip form a `MissedRange` with a track and a match. The [stream index](stream-index.md) says which of them are
chunks of that match. A skip behind the position is *late*: it names its track, and no output restarts its decoder for it.

| Change | Gain by itself |
|---|---|
| Count at the output | `sessions` equals `--events` across changes of account: 336 plays and 12 skips, in one run on real processes |
| A session that continues the previous one's chunks needs no keyframe, and marks no discontinuity | No skips up to the next keyframe. That mark probably caused the frame that was omitted without an event; frames were not compared |
| After a played chunk, wait for a new epoch's first header until that chunk's own deadline | No false `gap` after a lossless failover with a pause of 2.2 s |
| Ranges outlive tracks, matches and sessions, and a stopped track ends where the index says | Of 21 saved schedules, 14 had an unlogged or false skip before, and 9 afterwards |
| Fog nodes relay the span records | 9 became 4, together with the timeout of held skips. We expected edges to suffice, but in eight schedules the player never reaches one again |
| A session compares a keyframe's switch point with the last played media time | A change of account to another rendition repeats no frame |
| A session passes over the chunks that the index puts before its match ([now the edge's rule](remaining-unlogged-skips.md)) | A player that joins just after `start-match` logged up to 14 chunks of the break, where the edge had named a keyframe |
| An ended lease suspends playback, and stripes still prove that chunks exist | It deletes a queue of 2,048 held datagrams |
| The next session presents the previous lease as proof of access | An expired token is denied when the next match starts. It deletes a delay of 10 minutes |

The index also replaces `confirm_position`, the comparison of edges' reports of the last chunk, and the rule that key ids advance by two.

### Options for a player without an edge

| Option | Verdict |
|---|---|
| Name the epoch's predecessor in every chunk header | It changes a stored format, and cannot describe two missed epochs or the end of a match. Not built |
| A fog node fetches records when a player asks | The answer comes one round of sources later, and a player could cause requests to edges. Not built |
| A fog node follows the chains of its tracks (chosen) | One request in each feed update. A subscriber gets at most 512 bytes a second, and no checkpoint, which is unsigned |

## What failed

- **Holding a skip until the index decides.** A chunk of which fog nodes delivered 8 stripes has no verified key id, and a player may
  never reach a server again. A held skip is therefore logged after 300 ms (5 s and then 1 s before; see [saved-schedules](saved-schedules.md)), unless a record or an unknown key shows a break. This guess remains.
- **Believing one edge's higher serial.** `StaleEdgeTest` ended the match of all 9 players. A signed record now ends a match at once.
  Without one, two edges must still agree that it has ended, but never where.
- **Taking an edge's stripe or refusal as proof of the match.** A repair request names no match, so a returning player logged 93 chunks of a break.
- **Ending a stopped track at the record's predecessor.** The player was already past it, and ignored the offer. The checkpoint has the later chunks.
- **Replies of 512 bytes.** Subscription packets were limited to 256, and larger ones were dropped silently. The first test of the relay passed without it.
- **Waiting for a new epoch's first header after a skip as well.** No switch is possible until the epoch is crossed.

A leader that has missed `end-match` publishes the break as a part of the match. After `ended`, the log therefore accepts only an end
record with the next serial, in a new epoch, or within 1,024 chunks.

## What remains

Of 37 schedules with controls that broke a rule about the log, one still does. In two of them the checker was wrong: it took a chunk after
`start-match` for one of the next match, although no origin had received `end-match` yet.

Of 172 new seeds from 100,002,000, five broke such a rule. Three logged a break as skips, and are fixed: two started at a keyframe of the
break, and one took the break's serial from a repeated admission. The planned 10,000 schedules were not run.
A [later pass](remaining-unlogged-skips.md#second-pass) fixed the first two rows below.

| Schedule | Trace |
|---|---|
| 100000247, 100002055, 100002070 | The edges are cut off from the origin at `end-match`, and the viewer exits after `gap` and `ended`, before any edge has the record. Only withholding `ended` would avoid that |
| 15003146, 15008741 | After a pause of over 20 s, the checker records stripes that name further chunks. In 15003146 the one stripe never reaches the subscription. We suspect that the browser model discards it |
| 15005557 | The player waits to rejoin at restarted edges that name no chunk. Not traced further |
| 15002382 | The viewer exits 0.8 s after a switch and a `gap`, and the checker expects the new track's chunks from the old one's end |
