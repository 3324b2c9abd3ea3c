# One table of matches

## Problem

A stream's match had three representations: the set `Controls::ended_streams`, merged by version; a serial by stream name, merged by maximum;
and the roles' serial by stream id. Edges combined the first and the last, and origins read only the last. They could contradict each other:

- `fogrelay up` cleared the set and kept the odd serial. After `end-match`, its next run served nobody.
- A late `start-match` from a server that had missed the end cleared the set too, and the break continued.

The goal was also that at most 35 files name match state. **It is missed: 65, from 77.**

## Decision

`MatchTable` is the one representation, in the controls and in the roles, and `MatchId` has the arithmetic of serials. The table also has the time of the
latest `end-match`, for an origin that learns of it late. `ChannelServer` leaves a viewer's match to `channel_authentication`.

Releases before 0.3.0 stored only the set, so their states have to be ordered without serials:

| Option | Verdict |
|---|---|
| An ended stream reads as serial 1, and the maximum wins | An origin that missed the last `start-match` would end the match everywhere |
| Derive a serial from the control's version | It would exceed the real serials of other servers |
| The version orders the serials 0 and 1, and a `start-match` of serial 0 has no version | Built. `test_rotated_upgrade.py` failed: the operator repeats that command so that an origin signs an edge's migrated version |
| The version orders the serials 0 and 1, unless the break has a start time (chosen) | Only the first break can be undone by a late `start-match`, and only while no server has its first request |

The versions keep their key `ended_streams/NAME`, which signed checkpoints contain. A version is still needed to refuse a revoked operator's request.

The first draft gave every repeated `end-match` a start time. Each request then stayed in the snapshot, 10 entries against a test's limit of 8.

## Effect on simulations

Of the schedules from seed 777000001, 10 without `end_match` have identical reports. Of 20 with it, 1 is identical, 11 differ only in the edges' egress, the servers'
figures and the timeline, and 8 take another course. The snapshots have another size, and an edge now releases the previous match's direct stripes at `start-match`, not at the next
chunk. These two causes were not separated. Skips changed in four runs: 977 to 1,036, 975 to 919, 61 to 19 and 626 to 618.

## The remaining files

The search is `grep -rlE 'match_serial|MatchId|ended_streams|end.match|match_end|MatchBreak' src --exclude-dir=testing`. It finds 64 files in 0.3.0.
The reasons are model-labelled.

| Files | Where | What they need it for |
|---|---|---|
| 13 | `wire` | `match` defines it (2). Leases, messages, span records and the server's configuration carry it (5). The index finds a match's end (2). Receipts and overflow URLs are bound to a match (4) |
| 10 | `roles/player` | The log resolves missed ranges within one match (4), the timeline stops at its end (2), and the session detects the end (4) |
| 9 | `roles/edge` | `MatchTracker` (2), admission and the session's match (4), and the checks before a key, a repair or a switch (3) |
| 8 | `apps/admin`, `cli`, `launcher` | Status, checks and a metric (4), the command (2), the migration, and the next run of `up` |
| 6 | `media/playback` | No state: `end_match()` ends an output with a whole frame |
| 5 | `control` | The actions, the stored form, the merge, and the serial of a new request |
| 4 | `media/playback/cdn` | A playlist and its cues belong to one match |
| 4 | `roles/origin` | A match starts a content key and a span |
| 4 | `transport` | A viewer joins a match, and its lease names it |
| 2 | `apps/packager`, `server` | A comment, and the reader of the `match-breaks.json` of 0.3.0 |

About 40 more files pass on or compare a match, its end or its tag under other names, such as `match_tag` and `MatchTable`. Of the 14 files that left
the search, 9 are among them, and `match.h` and `match.cpp` are new. The dashboard and the report use a match only as a period.

The [late ends of a match](late-match-end.md) then added five files, for 70.

The player, the edge, the origin and `wire` alone are 36 files, and nearly all decide something by the match. Renaming `end_match()` would remove six
files from the search and no knowledge, so it was not done. One further change is worthwhile: the edge's three checks could share a file.
