# The saved schedules after the redesigns of 0.4.0

A schedule in `scenarios/random/` must break no rule, and one in `scenarios/known-bugs/` must break the rule that it names. Any change
of a message moves every trajectory, so after the index, the receipts and the stream claims, 19 of about 140 had another result.

## Schedules that passed and now fail

| Schedule | Rule | Finding |
|---|---|---|
| 10529, 700223 | `skip_not_logged` | **A regression, fixed.** The log held an unproven skip for 1 s, which is all the time that the checker allows, and the player crashed or the run ended. With 300 ms both pass. 300 new schedules with controls give the same failures with either hold, so the shorter one cost no false skip |
| `transient-fog-cpu-limit`, `transient-late-direct-stripes` | `window_p99_over_3_s` | **A regression, fixed;** the failures that 0.3.0 also has remain. See below |
| 1295 | `skip_not_logged` | Behind a slow edge, the player logs three chunks too late. Of ten other seeds, one breaks this rule, and none with 0.3.0. Not traced |
| 10083, 8000487 | `no_second_edge_asked` | A known bug. Of ten other seeds each, 0 and 2 break it with either program |
| 100002111 | `decodable_chunk_skipped` | It has controls, so 0.3.0 cannot run it. Not traced |

The last four rows moved to `known-bugs/`. The last three are not fixed.

The regression, on seeds 1 to 10 of `transient-fog-cpu-limit`:

| Program | Seeds that fail | Skipped chunks: median, most |
|---|---|---|
| 0.3.0 | 0 | 65, 90 |
| `a6644dda` | 2 | 64, 152 |
| `b98e7396` to `26eeb3e1` | 9 | 110, 780 |
| After the deletion of `epoch_starts` | 6 | 72, 159 |

### Cause

We first dismissed larger statuses, because the edges sent no more than with 0.3.0 before the fault. That was the wrong interval. After
the fault, the edges and the fog nodes send at their caps for over 5 s, so each control byte displaces stripe data. Summing the
`send_control` rows of `--trace` by role, peer and second showed two increases (seed 2):

| Traffic | `a6644dda` | Before the fix | After it |
|---|---|---|---|
| Mean size of an edge's replies to players in second 27; there are over 3,000 | 126 B | 151 B (158 B at `b98e7396`) | 130 B |
| Fog nodes to players and schedulers in second 29 | 16 kB | 118 kB | 19 kB |
| Stripes from fog nodes in second 29; the stream needs 23,200 | 24,411 | 24,168 | 24,408 |

- **The index.** Each `EdgeStatus` had a checkpoint of about 21 bytes, which repeated the request's `newest_id` and the status's
  `latest_sequence`. That took about 4% of the edges' upload. An empty `IndexUpdate` now encodes this case without loss. Requesting the
  index less often would have delayed the logging of skips.
- **The receipts.** Offers and reports take under 1% of a node's upload, but about a fifth of the spare upload that drains its queue.
  A node with a backlog now defers both by up to one receipt period. The scheduler already credits a serial for two periods and 10 s,
  so only those 10 s remain for lost offers. First offers, and those for a new match or scheduler, are not deferred.
- The stream claims take 8 kB/s, or 0.4% of the edges' upload, and are unchanged.

| Seeds that break `window_p99_over_3_s` | 1 to 10 | 11 to 20 | 21 to 40 | All 40 |
|---|---|---|---|---|
| 0.3.0 | 0 | 3 | 4 | 7 |
| Before the fix | 6 | 6 | 6 | 18 |
| With the empty `IndexUpdate` alone | 2 | | | |
| With both changes | 0 | 5 | 3 | 8 |

The failure rate is that of 0.3.0 again, which is not zero: seeds 1 to 10 were a favourable sample. The limit is 60 skips in 5 s, and
a typical run has 40. Two of the 40 seeds skip over 600 chunks, with 0.3.0 and with the fix, but none did before the fix. Neither kind
of failure is traced. The two changes have no unit tests yet.

### Other schedules after the fix

The fix moves every trajectory again. These files have another result, and have not been moved:

| Change | Schedules |
|---|---|
| In `random/`, and now fail | 10529 (`skip_not_logged`; it fails on 1 of 11 seeds before and after the fix), 15007803, 9609694 (both failed on other seeds before) |
| Now pass | `transient-fog-cpu-limit-seed-1`, `transient-late-direct-stripes`, 1295, 10083, 8000487, 9603222, 15007803-seed-6, 100002111, 100010004, 100010034 |
| Also breaks `delivered_chunk_skipped` | 13000221, on none of ten other seeds |

Traces then showed two causes on saturated uplinks: a redundant checkpoint of 21 bytes in every `EdgeStatus`, and receipts that take a
fifth of the fog nodes' spare upload. Ten seeds had also flattered 0.3.0: of 40, it fails 7, against 18 now. A prototype that omits the
checkpoint and defers a backlogged node's receipts fails 8. It is not merged: it has no unit tests, and changes the result of 14 saved schedules.

A second open regression may have the same cause. The scenario of `test_narrow_lines.py` admits 92, 87, 94 and 94 of 100 viewers on
seeds 1 to 4, against 100, 97, 100 and 100 with 0.3.0. As many are carried as before. It had
[another cause](local-admission.md#hopeless-lines), and is fixed.

## Schedules that failed and now pass

Seven moved to `random/`. No change aimed at their causes, so each ran on ten other seeds. 15007803 and 9609694 broke their rules again,
and one such seed of each is the new expected failure. These did not, and their bugs may only be rarer than ten seeds show:

| Schedule | Bug |
|---|---|
| 12000078 | A join overtakes a lowered viewer |
| 12000304 | A viewer is lowered without cause |
| 12000652 | A player on a narrow line skips while servers still send to its killed predecessor |
| 15000370 | An admission during an overload |
| 810133 | A skip before a second edge could answer; 10083 shows it now |

Four more still fail, with other rules than before, which their files now allow: 14000941 breaks `skip_not_logged` and `no_edge_asked`
instead of `direct_stripe_stopped`; `random-narrow-line` also breaks `no_edge_asked`; 15005557 also breaks `join_unanswered`; and 9700343
breaks only `no_second_edge_asked`.

## New schedules

Of 300 with controls from seed 100,010,000, 22 break a rule: none of 60 mild ones, 8 of 60 transient ones and 14 of 180 severe ones.
Ten have an unlogged skip, one a false skip, two an admission while joins are frozen, and none a failed assertion. Of the other nine, three have an
unanswered join, three a p99 delay over 3 s, two a decodable chunk that was skipped, and one a player that stays stopped. The 10,000 were
not run, since these already miss the target of none.

## After the servers' redesign and the step down

| Change | Schedules |
|---|---|
| Passed, and now fail; moved to `known-bugs/` | 10097 and 10371 log one skip too late. In 10097 the player is 1.6 s behind and exits, which resembles 1295; 10371 is not traced. 100000247 has the known end of a match. 12000078 has a stopped direct stripe, not traced. 9609694 restores too slowly |
| Failed, and now pass, but other seeds of them fail | 1295 (1 of 10), 12001338 (7), `random-narrow-line` (7). One such seed of each is saved |
| Failed, and now pass on ten further seeds too, without a fix that aims at them | 100002111, 10083, 12000718, 9603222 |
| Pass since the fixes above; other seeds still fail | Two of the three schedules with a CPU limit |
| Failed, and was fixed | 14000286 played a moment twice |

An expected failure hid a regression from 70 to 3,900 skips, because it names only the rule. We noticed it because the schedule also broke a further rule.

## After the request surge and the start in the past

| Change | Schedules |
|---|---|
| Passed, and now fail; moved to `known-bugs/` | `ladder-99`, 10087, 12001338, 15007803, 9603222, `random-narrow-line` and 12000304. On eight other seeds each, 7025f2c6 fails 24 of the 56 runs and deef323d 25, and their skips differ by 1%. So the rules were as weak before, and these seeds had passed by chance |
| Failed, and now pass, but other seeds fail | 12000078, 15001817 and 15003853. One such seed of each is saved |
| Failed, and now passes on eight further seeds too, without a fix | `lone-edge-slow-link` |
| Break other rules than before | 14000941 also asks too few edges and stripes. 8000487 breaks `no_edge_asked` in place of `no_second_edge_asked` |

Four tests changed with them:

| Test | Why |
|---|---|
| `test_control_traffic_keeps_no_viewer_below_its_entitlement` is an expected failure again | **A regression.** 5 of 54 seeds broke its rules before joins started in the past, and 11 after. Switching off each new rule alone did not help. The test now fails outright if over 4 of its 12 seeds break them |
| `test_homes_outside_the_table_find_their_site_by_round_trip_time` takes the mean of ten seeds | A third of the seeds exceeded its limit of 0.05 before and after, at a mean of 0.046 for both |
| `test_hold_causes_few_further_switches_if_it_saves_no_skip` likewise | Its precondition failed on 2 of 14 seeds before, and on 3 after |
| The router test waits up to 5 s for its native player's fog share | It had relied on Chromium taking longer than that player needs to get several stripes from each of six nodes. Pages now start sooner |

Of 1,500 new schedules with controls from seed 100,050,000, 44 break a rule at ce595825. The target was 10,000, with none that answers wrongly. These have an unlogged skip: 100050038, 100050242, 100050503,
100050574, 100050690, 100050775 and 100051335. 100050618 logs a skip between matches. None is traced. 100050574 is saved, because its cause looks new: the player changes its account.

## After the fixes of the skip log

Old is b6db2d19, and new is 927f4f2c. The other seeds ran just before its [last change](schedule-failures.md#the-change-was-reverted).

| Change | Schedules |
|---|---|
| Passed, and now fail; moved to `known-bugs/` | 14000690 stops direct stripes while all its edges have backlogs of over 1 s, and is not traced further. 15001817 restores a viewer late. Neither build breaks those rules on ten further seeds, and the old one broke 15001817's on its seed 3 |
| Failed, and now pass, but other seeds fail | 10087, 8000487 and `transient-fog-cpu-limit`; one such seed of each is saved. 15007803, 15001817's seed 3 and `random-narrow-line` already had one |
| Failed, and now pass without a fix that aims at them | `ladder-99` and 9603222. New schedules break their rules, and 100110147 is saved |
| Failed because of the checker | 15003853's seed 2, which counted stripes of a previous session |
| Break other rules than before | 12000078's seed 5 also announces a withdrawal. 13000221 and 15005837 each break fewer of the rules that they allowed |

`test_pools_lend_all_slots_where_the_viewers_are_at_other_sites` failed, with 99.3% of the slots needed against its 99.5%. The old build misses that limit on 8 of 30 seeds and the
new one on 9, with means of 99.3 and 99.4%. The test now takes the median of ten seeds, with a floor of 95% for each, and its original form is an expected failure.

## After the change to one authority for a match

Each file of `known-bugs/` now has a limit on its violations and skips, at about 1.5 times the measured counts. One expected failure had hidden a rise from 70 to 3,900 skips.

| Change | Schedules |
|---|---|
| [Fixed](match-authority.md#evidence) | 100110103, 100110606, 100121247, 100122415, 100124005, 100125097, 100125897, 100126567, 100128602, 100128641, 100128862, 100129321 |
| Pass without a fix that aims at them, so they are no evidence | 14000690, 14000941, 15001817, 8000487's seed 6, `transient-12000304`. New schedules still break `below_entitlement` and the rules on requests |
| Passed, and now fail a rule that other saved schedules break too. Not traced | 100000247, 100040615, 15007803 |
| Break another rule than before | 100121111, 12000078's seed 5, 13000221. 100120393 has no leader, so it also breaks the new `match_request_not_committed` |

## After the work on match day

Ten schedules of `known-bugs/` pass and moved to `random/`. Only `transient-9609694`, its second seed and `transient-fog-cpu-limit-seed-1` have a fix that aims at them; the others' rows stay in the known issues.
Of the schedules that newly failed, five led to fixes. Five others are not traced, and moved to `known-bugs/`: 14000690 and 12000718 (`direct_stripe_stopped`), `12000078-seed-5` (`direct_stripe_revoked`), and 100043313 and
100121111 (`join_unanswered`). 13000221 now also breaks `no_second_edge_asked`. Of 150 new schedules (`--first-seed 97000000 --features ladder,browsers`), 7 fail at `879f0853`, and 9 with 0.4.0 and its looser checker.
