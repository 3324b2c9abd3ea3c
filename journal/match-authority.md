# One authority for a match

## Problem

A match had two authorities: the gossiped controls, on which edges acted at once, and the signed index, which followed. Each earlier fix repaired one way in
which they disagree ([late-match-end](late-match-end.md)), with a timeout that a longer fault exceeded. A review measured that the disagreement was routine.
In 54 of 243 random schedules with a break, players played chunks that the index gave to the break, 861 in all. The checker accepted that, because it
dated a match by the commands. Ten rows of the known issues had this cause.

## Why the time of the command cannot be kept

Take two runs. In both, the leader and one edge are cut off from the other servers and from the operator, and still reach the players. In the first, the
operator runs `end-match` during that time, and in the second not. The leader, the edge and the players receive the same packets in both, so they act alike.
Either they stop in both, and any partition from the operator stops the stream, or they deliver in both, and the first run plays chunks from after the command.
A played chunk cannot be withdrawn. The same holds for the key of a leader that is cut off from everything.

| Option | Verdict |
|---|---|
| Date the record back, and let edges wait for it (0.4.0) | It fails in the case above, and when the leader's log or the four stored times of breaks run out |
| A leader stops without a lease from the operator's side | It meets the old meaning, but stops the stream in every such partition |
| The committed record decides, and the commands are requests (chosen) | A prototype of 50 lines took the schedules with played chunks of a break from 24 of 197 to none |

## The rules

| Rule | Deleted |
|---|---|
| The leader writes the highest serial of the request and of the stream's spans, after its last sealed chunk | `find_match_end`, the edges' reported positions, `BreakStart` and its merge |
| A key belongs to the span of the last chunk that it sealed | `observe_span` |
| Edges and packagers read `StreamIndex::get_match`. A pending request only stops admissions | `EndRecordWait`, the timing in `MatchTracker`, the packager's timeout |
| An admitted player needs a signed record, or a signed catalog without its stream | The vote, its timeout of 7 s, `has_plausible_match_end` |
| A player logs no skip without proof of its match | `release_held_skips`, `expire_hold` |
| The commands exit with 0 once the active origin, or both others, report the serial on all tracks | The order "edge, then origins" |
| The checker reads the committed spans | `index_evidence.cpp`, `is_break_enforced`, the excuses for an unknown end and for an isolated origin's key |

We departed from the review's design in three places:

- It gave a key to the first span that names it. A span without chunks can be the first to name a key that only an unpublished chunk of the previous match had
  used, and which that match's viewers hold as the next key. The last chunk has no such case.
- Its prototype took the lowest serial of all tracks, which a removed track would hold back for good. The highest is final too. The players of a removed track
  get the record of another.
- It added the index's serial to `ControlBasis`. An origin now raises its own controls to it instead. That also reaches the schedulers, and the limit of 1,024 on a
  request's step cannot lock out a cluster that has lost its controls.

A silent edge or scheduler no longer makes the commands fail, because exit status 1 must mean "pending".

## The log outside a match boundary

A denial and an exit from the rollout end what is due to a viewer. If it was offline before, it does not know up to which chunk.

| Option | Verdict |
|---|---|
| End the range at the next signed span | That is up to a key interval later, so it logs minutes after the denial as skips |
| Put the position into the denial | The channel layer knows no track, and the rollout would need a second path |
| An index query returns the edge's newest expired chunk | Built. Queries are lost and repeated, and a reply 0.5 s late named chunks that had arrived and were not yet due at the denial: 3 of the first 170 schedules |
| The query names the time, and edges keep 30 s of expiries (chosen) | It costs 9 kB for each track at 4 Mbit/s |

The reply is not signed. A random nonce excludes senders that are not on the path, and a bound of 100,000 chunks limits the others to false skips in a `gap`.

## What no player can log

A player that exits while no server answers, or while its edges reach no origin, has the same input whether the encoder sent chunks or had stopped. A `gap` is
the only true entry, so those cases stay, each with its own count in the checker. Three smaller ones stay too:

| Case | Why |
|---|---|
| No `ended` event if the account changes in an outage that spans a whole break | We built it by accident: the new session reported the old match's end while the next one ran (100300124). That would stop the new account's recording, so we reverted it |
| The last chunks of a rendition that is removed from the origins' file, if all edges restart too | No leader writes another record of that track, and an edge stores no checkpoint. A final record for a removed track would need the origin to keep its configuration. Not attempted |
| A player that reaches no edge after an origin's outage of 30 s skips what fog nodes deliver | Only edges give keys. An origin that was away for longer may have been replaced, so it cannot know that its key is still that of the current match. The skips are logged |

## Evidence

| Check | Result |
|---|---|
| The thirteen saved schedules with a wrong log, a wrong key or a skip of a delivered chunk | None breaks such a rule, and all but 100121111 moved to `scenarios/random/`. The four untraced ones were not traced singly |
| Seeds 100127413, 100127455, 100040343 and 100064018, which skipped delivered chunks or logged the wrong track | None does now. The first three were never traced, so a moved trajectory may explain it |
| Ten runs on real processes: a rollout and a denial in an outage, a silent scheduler, an edge's restart in a break, a failover or a full disk at `end-match`, and a long outage of the origin | Each has an exact log |
| Over 420 schedules of the class `boundary` from seed 100400000, and over 140 default ones from 102000000 | 100400278 logged a break as skips, [now fixed](bugs/edge-misses-a-whole-match.md). 102000082 needed the spans' hash links. In 102000065, a revoked player skips four delivered chunks, probably because it never got their key; not traced. The other failures concern joins, requests and renditions |

## Still open

| Bug | Cause |
|---|---|
| While one edge lacks the end record, a player of 0.4.0 repeats `ended` during the break | That edge answers "waiting", because it has only the request. Newer players report one `ended` |

## Costs

- Without a committing leader, no match ends or starts. Viewers see an interruption and keep their leases, and the fleet does not idle.
- All that a cut-off leader seals until it gets the request belongs to the match. Players log it as skips, and an expired token plays until the record.
- A join at `start-match` waits for the match's first chunk on each live rendition.
- An edge that reaches no origin keeps the serial that it has. Its overflow URLs are those of that match, which packagers refuse once the next has started.
- The protocol gains three optional fields for index queries, and `has_log_position`. Controls no longer have `break_starts`, and records no `match_end_sequence`; both are still read.
