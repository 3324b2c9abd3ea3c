# Traces of the last run of random schedules

The search ran seeds from 100110000 at `67e518e2`, and restarted from 100120000 at `927f4f2c`. This page covers its failures of the rules about the skip log, false skips, access,
integrity, order and durability, and its assertions, crashes, timeouts and invalid runs. It ends at about seed 100127000. The verdicts are model-labelled.

| Seed | Rule | Cause | Fix |
|---|---|---|---|
| 100110103 | `skip_not_logged` | The product. An edge's report of the match's end named three missing chunks, but a report gives no chunk a deadline. A partition then kept the end record and all further reports from the player, which reported `ended` with those chunks in its `gap` | None: `random-100110103`. The seed passes if `MatchEnd` expires the reported chunks one playout deadline after the report. That change came after the roles were frozen |
| 100110606 | `decodable_chunk_skipped` | The player had 22 stripes, but not the content key, because a partition of 6 s began just after its admission to a new match. The partition dropped a request for the key 300 ms before the deadline, and ended 37 ms later. The next request left 10 ms after the deadline. The skip is true. The checker does not record content keys, and allows six RTTs after a partition, which is less than the player's retry interval of 300 ms | None: `random-100110606` |
| 100110263 | Invalid: no audit | One origin is down for good, and a second loses its disk. By the code of `verify_log`, only one log of three is then verified, so the origins refuse readers, as designed. The checker counts two running origins as a majority, and expects an audit. `b6db2d19` does the same | None |
| 100121111 | `delivered_chunk_skipped` | The product. The origin had `start-match` late, so a match of 1.1 s had only its last chunk under the new key. An edge's report of the end named that chunk without the key. The player asked once it had verified the chunk, 527 ms before the deadline, over TCP with an RTT of over 400 ms and 30% loss, and had no key by the skip. The skip is true | None: `random-100121111`. The report could carry the key of the chunk that it names |
| 100121247 | `skip_not_logged` | The product. An `end-match` and its `start-match` came while all origins and edges were down. The former reached only the schedulers, which exchange no controls with the origins. The new leader knew only the time of the next break, so `find_match_end` ended the match at the edges' last chunk. That omits one later chunk, which was published a second before the command | None: `random-100121247`. Each `end-match` could repeat the times of the earlier breaks |
| 100122415 | `delivered_chunk_skipped` | The product. The player held a verified keyframe for a possible switch, and its account changed just after that chunk's deadline. `release_overdue_chunks` does not end the hold, as `end_match` does, so the next session logged the chunk as a skip | None: `random-100122415`. The seed passes if that function calls `hold_keyframes({UINT64_MAX})` |
| 100124005 | `delivered_chunk_skipped` | The product. The player was admitted just after `start-match`, before the first chunk with the match's key. It asked two edges for that key, whose TCP connections had stalled. It asked the other two a second later, and their answer came 54 ms after the skip | None: `random-100124005` |
| 100125097 | `skip_logged_twice` | The product. After a change of account, the admission to the next match left an open range of the previous match from chunk 54 on. The new session started at that chunk too, and `pass_range` added it to a second range. `covers_match` includes earlier matches, so the index resolved both ranges to that chunk | None: `random-100125097`. `MissedRanges` could remove each logged chunk from all ranges |
| 100125897 | `skip_before_deadline` | The product. The origins were down at `end-match`, and the index ended the match 22 s later, for a reason that we did not trace. The player had reported `ended` by then. The log emits the skips that the index resolves at once, without their deadlines, and the last chunk was only 1.7 s old | None: `random-100125897` |
| 100126567 | `expired_account_got_key` | The product. The leader hands over after a rendition outage, about 0.2 s after it has `end-match`. At the successor's first chunk, `ChunkSealer` has the match's key with the break's serial, so that key seals the whole break of 8 s. The next match has a new key. We did not find why `observe_span` missed this | None: `random-100126567` |
| 100126871 | Invalid: no audit | Not traced | None |

100110606, 100121111 and 100124005 share a precondition: an edge admits a player to a new match before the origin has `start-match`, so the
admission cannot carry the match's first key. We saw the missing key in a debug build for the last two, and inferred it for the first.

## Totals

Both runs have the default mix of classes. Nobody had seen the second run's seeds before its build was fixed.

| Schedules with | Of 5,000 from 100060000, at `b6db2d19` | Of 10,000 from 100120000, at `927f4f2c` |
|---|---|---|
| An unlogged skip | 13 | 4 |
| A doubled, early or false skip | 3 | 3 |
| Wrong access | 2 | 1 |
| A lost chunk | 1 | 0 |
| Any of those four | 18 | 8 |
| A skip of a chunk that had arrived | 17 | 5 |
| A failed assertion, a crash or a wrong byte | 0 | 0 |
| Any rule | 158 | 171 |

The target for the first four rows was none. **Part of the gain is the checker's:** it now accepts a `gap` where no server could name the chunks
([match ends](../late-match-end.md#the-limit), [sessions](../skips-across-sessions.md)), and no longer counts a previous session's stripes as delivered, which
explains [most of that row](../avoidable-skips.md). A model that had not written those changes [reviewed each](audit-of-wrong-answers.md#reviews).

The run at `67e518e2` was stopped after about 1,700 schedules, of which 43 failed, because we [reverted a change](../schedule-failures.md#the-change-was-reverted).

The last 3,000 schedules came too late to trace. 100128602, 100128641 and 100129321 have an unlogged skip, and 100128862 logs one between matches; these are saved.
100127413 and 100127455 skip a chunk that had arrived, and 100127958 is invalid.

On `match-day` at a quarter of its size, with seeds 55001 to 55003, `b6db2d19` carried 998, 994 and 998 viewers without a skip. A build shortly before `67e518e2` carried 999, 994 and 998,
with one skip in each of two runs. The p99 delay was 1.24 s in all six.
