# Controls run in the simulator

## Problem

59 bug reports involved a match boundary, but none of 10,000 random schedules ended a match, revoked an account or drained
a site. The replica of the controls needed an event loop, threads and files, so each of those bugs was found with real
processes, one at a time.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How a control reaches a role | The harness calls the role. That skips replication, signatures and the disk, where the bugs were | The real `ControlReplica`, with a simulated disk and tasks of 2 ms |
| Which version a request gets | Ask the servers, as `fogrelay control` does. A shard cannot read another shard's state, and the report must not depend on the thread count | It follows from the scenario's earlier commands. A command that reached no server is thus not modelled exactly |
| What the checker trusts | The servers' state. A server that loses a revocation would then be right | The commands, the confirmations and the faults. They give two periods: a control *may* and *must* be in force |
| Which seeds | All, which changes every saved schedule and recorded result | Seeds from 100,000,000 on. Other scenarios have no replica, so their runs do not change |

Three quarters of the new events are placed within 2 s of the start, middle or end of another event, because a wrong answer
needs a node that has missed a boundary. Uniform times were not measured. A schedule costs about 5 CPU-seconds.

## The first 250 schedules

113 failed. Most of that was the harness's own error:

| Rule | Schedules | Cause | After the correction |
|---|---|---|---|
| `join_unanswered` | 65 | The checker took only a status or a notice for an answer. A player reports no denial for 10 minutes after the end of a match | 2 |
| `skip_before_deadline` | 26 | The chunks between two accounts' sessions were judged as due | 0 |
| `expired_account_played` | 16 | Simulated servers lacked `read_token_claims`, so no token expired on an open channel. This looked like a serious product bug | 1 |

46 still failed, in these groups:

| Rule | Schedules | Smallest case |
|---|---|---|
| `skip_not_logged` | 24 | One player, one edge, and 140 ms more delay from the origin: the edge ends the match before its last chunk arrives. Or a break of 0.2 s, which the player plays through; an edge reports the end 10 to 50 s later |
| `decodable_chunk_skipped` | 10 | A change of account at 30% loss. The previous account's leaves are lost, so its fog nodes send for 5 s more |
| `expired_account_got_key` | 8 | One player. The origin has `end-match` 0.3 s before the edge, which hands out the key of the break |
| `moment_played_twice` | 4 | A change of account that starts on another rendition |
| `skip_logged_between_matches` | 3 | |

## The next 300 schedules

60 failed. These causes were new:

| Rule | Seeds after 100,000,000 | Cause |
|---|---|---|
| `admitted_after_match_end`, `match_ended_without_cause` | 341, 375, 445 | The harness. No edge was reachable, and a scheduler's confirmation of `idle-fleet` or `wake-fleet` counted for the match's control |
| `revoked_node_fed`, `revoked_node_assigned` | 395, 405 | Servers applied a revocation only at the node's next message |
| `player_not_playing` | 289 | [Restarted players starve](bugs/restarted-players-starve-in-a-full-system.md) |

Of the 106 schedules that still failed in the two runs, 47 fail after these corrections of the harness, and with edges that take the
end of a match from the stream index. Schedules with an `expired_account_*` violation fell from 16 to 1.

Of 250 new schedules from seed 100,001,000, 32 then failed: 17 with `skip_not_logged`, 5 with `skip_logged_between_matches` and 3 with
`moment_played_twice`. None had wrong access or a failed assertion. The player did not yet use the stream index.

## Exemptions

The first version of the checker had exemptions that no promise states. Each was removed, and the same seeds were run again.

| Exemption | Decision |
|---|---|
| No skip is checked while `end-match` or a revocation may be in force | Removed. With the next one, it raised `skips_after_session_end` to 11,862 in 250 schedules |
| No skip is checked around a change of account | Limited to the chunks after the old session's end and before the latest permitted start of the new one, and counted as `skips_between_accounts` |
| No join needs an answer after a denial | Removed. A denial packet with a true cause is an answer |
| No chunk is due from a revocation until its denial | Removed |
| A server may stop the stripes of an ended match or a revoked account | Kept: that is the purpose of those controls |
| A revoked fog node may end its subscriptions | Added: the operator has taken it out of service |
| Fog stripes for the subscriptions of another account or match are not delivered | Added: the new session has no ticket for them. `decodable_chunk_skipped` fell from 17 schedules to 1 |
| A chunk that may lie between two matches is not due | Kept: it belongs to no match |

## What failed

The first minimizer restarted its search after each reduction, and took over 10 minutes for 24 schedules on 8 cores. It now
makes one pass, and removes nodes before events.
