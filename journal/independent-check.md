# The independent check: what it found

The system and `src/check` share headers, a clock and assumptions, so one mistake can pass both. The
independent check ([method](reports/independent-check.md)) has its own encoder, clock, capture and
decoder. It was followed by a reading of the role code, and by 56 small simulator scenarios with
unusual values. Those use seed 1 and, unless stated, 4 sites with 120 Mbps in all and 12 fog nodes of
36 Mbps, which admit 120 players.

## Choices

- **Decrypt the capture.** Sizes and addresses give `rate_cap` and `hop_count` only. Grants, repair
  requests and refusals are sealed. The server key is static, so the cluster secret opens them all.
- **One segment per buffer.** Loopback passes a GSO buffer as one packet, without the headers of its
  datagrams. `gso_max_segs 1` makes the kernel split it before the capture.
- **One record for both sources.** The capture and a simulator trace fill the same structure, so each
  rule is written once and can be compared with `src/check`.
- **Three phases.** At exhausted admission the edges are full, so the loss of one must cause skips and
  would prove nothing. Edge faults therefore run with 18 players, and a shortage is a phase of its own.

## Found on real processes

| Finding | Outcome |
|---|---|
| A 3 Mbps fog node sent 1.0104 times its cap in one second; the limit is 1.01. The pacer budgeted exactly 10 ms of burst, so any delay between its clock reading and the system call exceeded it. The simulator has no such delay. | A batch is now charged when it is flushed. No breach in four later runs, of which the first preceded the fix, so they are weak evidence. |
| After the active origin was cut off, `fogrelay fetch` returned 19 chunks that were never published, and repeated 0.5 s of input. | `fetch` follows the predecessor chain. |
| `play --events /dev/stdout` into a pipe failed with "cannot make canonical path". | Open. |
| Beyond the reserve, edges withdraw 16 to 21 direct grants per run, although the contract allows no revocation without a replacement. The rule first failed on them. | Smallest-deficit-first needs this. The rule was narrowed to grants older than 3 s, and prints the count of the others. This departs from the contract's wording. |

Three more failures of the first run were the check's own. It took replication between origins for
a forbidden hop. It took the unpublished chunks for due ones. And it expected output for a last chunk
that SIGTERM had cut at its first byte.

## Found in the simulator

| Scenario | Before | Cause | After |
|---|---|---|---|
| One site, 100 players; the edge pauses for 1.5 s | 6 carried, 34,258 skips. Fog upload fell from 430 to 36 Mbps, and was 80 Mbps 28 s later. | The edge answered the feed updates in its socket, and fog nodes took their age for an uplink queue. The scheduler's delay should have overruled that, but a node without a feed ignored it. | 100 carried, no skip |
| The same, with the scheduler paused too | 5 carried, even after that fix | Both paths showed the delay. | The edge gives no delay sample just after a stall: 100 carried, no skip |
| Full load; all edges restart in 0.5 s | 2,774 skips over 28 s | Fog nodes kept the old clock's baseline, measured a queue of 503,446 s, and cut their upload. | 162 skips |
| 16 sites, 60% killed, ample capacity left | 13 joins unanswered, 227 skips not logged | A node knew only four sites. | It tries further ones: no violation |
| Player RTT of 600 to 650 ms | 2 of 60 carried; no fog node used | Constant timeouts | 59 carried. Still 5 windows over 3 s and 12 times `no_edge_asked`. |
| Full load; 10% of players lose their link for 15 s | 135 admitted; the 8 that starved had all returned, and starved until the end | Edges gave their capacity away, and then honoured their leases. | 127 admitted; skips ended 8 s after the return. With half of the players paused for 40 s, 171 are still admitted. |
| Joins while all schedulers are down | 5 windows over 3 s, 23 skips | Probably: catch-up has the lowest priority on a full edge. | 1 window, 7 skips |

At commit `106f5ca`, 43 of the 56 scenarios break no promise. Nine break `timeliness` because they
stop players or all edges, raise the bitrate, or exceed the reserve. The other four are the last three
rows. None crashed, hung, or broke `integrity`, `order` or `durability`.

A limit that remains: an edge admits a player only if it has room for a whole stream. Four edges of
4 Mbps admit nobody, although 24 fog nodes give a bound of 218.

A wrong guess: from the code, a player that is away during a change of epoch would not log the old
epoch's last skips. That had just been fixed, and both scenarios for it logged every skip.

## `src/check` against the contract

On eleven further traces, the recomputed delay quantiles and carried players agreed with the report.
`on_time_fraction` differed once, by 0.3 points. The report was right: the independent check had
left out unplayed chunks from 2 to 3 s before the end. In two traces `src/check` found one or two
skips without a request that the independent rule excuses, so it is the stricter there.

Three rules were more lenient than the contract when reviewed:

- `join_unanswered` excused a join if the first edge asked was down, whatever else was up. It counted
  none of the 13 unanswered joins above.
- `direct_stripe_revoked` excused any withdrawal with a retry time, and the edge always sends one.
- `no_edge_asked` accepted one direct stripe as a request for a whole chunk, and a refused optional
  stripe as a refusal. A rule without the first allowance found no breach in three traces and two runs
  on real processes.

Three changes to its rules were reviewed, and are as strict as the contract:

- `fog_stripe_revoked` follows each subscription, not each player. The old rule added only false
  positives: a revoked extra stripe beside a needed one. Neither covers the state `ending`, after
  which a node stops within 2 s with or without a replacement.
- A skip is judged by the refusal in force at its deadline, not by the latest refusal.
- A player need ask for a chunk only once an edge has it. The chunk still counts against `timeliness`.

## Second review: the changes after `0f0c6b8`

The decoder needed no change: it reads no chunk header, and the field numbers that it uses stayed.
The check passed at `f8e5b64` (seed 31) and, on real processes, at `e918a00` (seed 32). It found none
of the faults below. They came from reading the diff, and each was then confirmed by running the old
and the new binary on one scenario. Eighteen such scenarios had 4 sites with 160 Mbps, 40 fog nodes and
420 players, of which about 358 are admitted.

| Finding | Evidence | Outcome |
|---|---|---|
| The skip timer subtracted the predecessor's age from the deadline of the first verified chunk. If that was the pending chunk itself, waiting for its key, the skip came a chunk interval early. | Half of 10 players cut off from edges for 25 s, keys rotating every 5 s: 483 times `skip_before_deadline`, against 0 before. | Fixed in `947bd1e`. |
| When all edges were silent for over 5 s, every lease lapsed, although nobody had taken its capacity. | A 5% cut, then all edges paused for 8 s: 34 windows over 3 s against 17, and players still skipping at the end. Without the cut, 21 against 15. | Fixed in `5bee7ca`: 17 and 15. |
| An edge withdraws a lapsed lease's direct stripes at any age. The contract allows no revocation without a replacement, and `src/check` takes it as a refusal. | 3% of players paused for 9 s, then a 5% cut: 3 players lost stripes older than 3 s, against none. The same scenario carries 343 players, against 310. | Kept, and stated in [promises.md](../docs/promises.md). |
| A saturated edge admits while one of its 20 players skips. Probably its average over `lease_count` / 4 reports forgets that player between two of its reports. | Random scenario 7583 with 40 seeds: `admitted_during_overload` in 3, against 1 before. | Fixed in `50adf7a`: 0 of 40. |
| Since `9fbe37f` a dead edge counts as saturated for 10 s. If a few players skip on their own slow links, no edge admits meanwhile. | 4 of 384 players have about 3 Mbps, and one of four edges dies during the joins: no admission for about 12 s, and 291 carried against 302. One seed. | Kept, and stated in [architecture.md](../docs/architecture.md). It breaks no promise. |

Suspicions that proved wrong:

- **Send threads and the one-second window.** One run had a 100 Mbps edge with three send threads and two
  36 Mbps fog nodes, frozen in turn for 0.3 to 0.5 s, and the edge was killed once. Every rule passed. The
  busiest seconds were 0.972 of the cap at the edge, and 1.0069 and 1.0075 at the fog nodes.
- **The bench's model of deferred input.** It postpones the same output as the event loop. It can credit
  a chunk to a player that a fault stops within the 12 ms, and it defers TCP input, which the loop does not.
- **The recorder.** It now keeps 16 periods of direct requests per edge instead of one, and 16 refusals
  instead of 4. Each is a message that was sent, and `check_skip` tests it against the chunk's deadline as before.
- **Benchmarks.** Every headline kept its formula. The origin's unqueued delay and the fog node's ratio to
  its floor are additional figures.
- **The HLS duration test** dropped its case of 10 frames per second and shrank from 60 to 40 s. It passes
  with both restored.

Two earlier changes to tests were reviewed:

- **`test_guards.py` is less strict than the version that it replaced.** The repair flooder's bound rose by
  11.5% when it moved from the stream's rate to the planning rate. The flooder draws 7.54 MB in 9.08 s. The
  replaced bound allows 7.04, the present one 7.85, and the first, twice the stream's rate, 9.08. The present
  bound is what the edge enforces: 1.25 times the planning rate is 1.42 times the mean at the default peak.
- **`test_polite_uplink.py` kept its limits,** and sends the same 6,542 packets unless its sender stalls. The
  old sender also passes, at 0.1 and 19.4 ms against 0.2 and 18.7 ms. After a stall it omitted any number of
  packets, so it could have passed on a link that was not overloaded. It now requires 90% of them.

The check then passed at `6fa89b5` with seeds 71 and 72, each run once. Random scenarios with further seeds:

| Commit | Seeds | Failures |
|---|---|---|
| `692fca2` | 7300 to 7959 | 7823, `skip_not_logged`: the only origin freezes for good, and a late joiner releases nothing. It fails at `0f0c6b8` too. |
| `4af1f3d` | 8000 to 8499 | None |
| `4af1f3d` | 31000 to 31199, half of them wide | 31199, `skip` and `admission`. It breaks both at `0f0c6b8` too. |
| `6fa89b5` | 8500 to 8799 | None |

## Third review: rules that only the first checker had

A comparison with the contract and [promises.md](../docs/promises.md) found eight faults that the independent check
would have passed. The first three are those of the [first checker's second review](promise-checker.md).

| Fault | Why it passed | Rule now |
|---|---|---|
| A join takes an absent player's bandwidth during a shortage | Every return in a shortage was left out. | It counts if the player played before, and the supply has not changed. |
| A fog node ends a subscription, and sends until the starved player leaves | Leaving counted as the player's own release. | Twenty other stripes must be sent within 1 s. |
| A server withdraws what still fits | Any capacity fault permitted any withdrawal. | Its load, measured from the packets that it sent, must exceed 90%, 85% or 75%. |
| A server gives withdrawn capacity to a join | No rule | No join while the player lacks stripes. |
| A fog node stops without a notice | Only edges' grants were followed. | Renewals, feed and stripes are compared for each subscription. |
| A player requests too few stripes | Any repair request sufficed. | Delivered and requested stripes must reach 20. |
| A returning player does not say that it waits | Its log was not read. | The notice is due within 2 s. |
| A readmission during an overload, or an admission at a saturated slow edge | Only first admissions and configured caps counted. | Readmissions and true caps count too. |

Each has a planted fault, and `tests/tools/test_independent_rules.py` tests both sides of the withdrawal thresholds.
The new rules found no breach in a capture of `6cac834` (seed 9101), nor in ten traces of eight stress scenarios.
Those had 16 permitted withdrawals by a slow edge, over 700 replaced stripes and 28 expired sessions. No fog node
withdrew without a replacement in them, so only planted faults have exercised its two thresholds.

A wrong assumption: that the capture is in time order. The first rule that needed a request before its reply found a
reply stored first, with a timestamp 0.6 ms later. The rules search by bisection and slide windows, so they all need
that order. The reader now sorts. The decoder also fails on an unknown packet type, which it used to ignore.

## A TCP connection on a fog node's port

Seed 9106 reported a fog node at 1.0107 times its cap. The capture had 13 TCP packets in that second, all to etcd, from
a port with the same number as the node's UDP port. Its own 660 datagrams were 1.0076 times the cap, within the 10 ms
burst. A fog node relays only over UDP, so only edges are now charged for TCP.

## Renewals to a killed process

The next run of seed 9106 reported a fog node that sent nothing to a subscriber. The node had been killed, and was
back on another port. The player skipped nothing then, but probed the old port twice a second for 22 s, as it does
while it has fewer than 20 fog stripes. A second review confirmed that no promise broke.

| Rule | Result |
|---|---|
| Count a renewal only at the port from which the node last sent | The seed passes. Rejected in review: it also excuses a live node that changes its port and drops its subscriptions |
| Ignore renewals to a node's earlier ports after any recorded kill | Not tried: a node that restarts on the same port would never be checked again |
| **Require a recorded kill of the port's process, and a successor on another port** | Chosen. Planted silences still fail for a live node, a frozen node, the successor's port, and a restart on the same port |

With that rule, seed 9106 passes on real processes. Its timing differs between runs, so the unit test is the better
evidence.

## Fourth review: renditions, key rotation and matches

The independent check has one synthetic track and constant keys, so a second recorder, which is not in the repository,
covered the newer features. It sent x264 renditions of 2,000, 1,150 and 500 kbps, with B-frames and AAC, to three origins,
3 sites, 40 fog nodes and 13 to 40 players. It compared `fogrelay fetch` with the input, and each player's output and
events with both. Its 31 runs of about 140 s played 2.0 million video frames. In each it detected six planted faults: a
flipped video bit, a flipped audio bit, a removed frame, a repeated frame, three unlogged chunks and two swapped plays.

| Promise | Faults | Result at `4ceb125` |
|---|---|---|
| Frames are the encoder's, none repeats, and every gap is logged. A switch is at a keyframe, and loses no audio. | Slow lines, a stopped rendition, a 50% cut, frozen players, and two random schedules that kill and pause all roles but schedulers | Holds, except for the open findings below |
| A full system skips nothing in a short fault or a rotation. | All edges paused for 0.5 s; 5% of fog nodes killed, then paused; all schedulers killed; the leader killed in the second of two rotations | No skip in 37,004 chunks, nobody lowered, p99 delay 0.59 s |
| The last 60 s of each track can be fetched across a rotation. | All three origins killed just after it | Holds |
| Viewers are told that a match has ended, and join the next. | A rotation, and a restart of all edges and schedulers, between two matches | Holds |
| The browser is a full player. | The two rows above, and a 62% cut, in Chromium | 2,508 frames, all the encoder's; no skip |
| An enrolled box needs no service, and one that missed a rotation recovers. | The service killed; earlier fog tokens retired | All 40 ready at the end; no skip |
| Pools are local, and the prefix table can change. | An invalid table, a new one, then one site's fog nodes and all schedulers killed | No skip. At `5a6870d`, no fog byte had crossed a site before the change |
| Packing is lossless. | None; one track with padding, and 4,977 duplicate or malformed packets | 9 MB, identical |

| Finding | Evidence | Outcome |
|---|---|---|
| **`admission`:** an edge that started while a player's admitted rendition was stopped reissued its lease for the lower one. | 11 of 22 players came back as `raised`. Two were then revoked below their rendition, and six were there 45 s after the last fault. | Fixed in `4ceb125`. The first fix, `4f867c9`, passed a reproduction that stopped track 0, but not the original schedule, which stopped track 1. |
| After all edges paused for 2.8 s, players on intact lines were lowered as `slow_downlink`. | 5 of 22; at `5a6870d`, 4 players in nine random schedules | Not seen in six schedules since `a913bc2`. |
| With a ladder, a failover left a truncated frame in the output. | 79 frames for 22 players and 4 failovers | Fixed in `5a6870d`. |
| `end-match` does the same, and the next match follows that frame. | 27 of 37 players | Open |
| A switch just before a failover omitted the old rendition's last frame, although its chunk was played. | 4 players in one run at `3b72017` | Open; the cause is unknown. |
| The browser's state becomes `ended` up to 3.6 s after its last chunk. A native player can say `waiting` when edges restart between matches. | The state once alternated with `playing`. | Open |
| A leader that pauses for 0.6 s loses 0.5 s of input in the failover. | [origin.md](../docs/origin.md) said that nothing is lost. | The page was corrected. |
| `play --output - \| ffplay -` has a decoding error after 9 s, when the pipe's queue is discarded. Probably ffplay lags by its 5 s of probing. | Every run, also at `9b24860` | No error with `ffplay -analyzeduration 500000 -`. |
| The independent check failed on the fog nodes' new check-in packet. | CI does not run it on real processes. | Fixed in `d2f5f99`. |

| Commit | Seeds of the independent check | Real processes | Simulator trace |
|---|---|---|---|
| `79698d8` | 52001 | Pass | Pass |
| `b6eb3a3` | 52002, 52003 | Pass, after a first attempt on a full disk | Pass |
| `4ceb125` | 52004, 52005 | Pass | 52004 fails; 52005 passes |

Seed 52004 reports two revoked direct stripes, and the report has none. Each time, the edge sent two statuses 1 ms apart,
and the player read the larger grant first. The edge kept sending the stripe, at intervals of at most 78 ms, and nobody
skipped. The rule orders grants by arrival, so it takes reordering for a withdrawal. The fifth review corrects it.

Three errors were the recorder's own. A queueing discipline on loopback reordered the encoder's datagrams, so the encoder
moved to a veth pair. It expected the last frame of a stopped rendition, which no player can know to be whole. And it takes
the time between matches for an unlogged gap when the browser's `ended` is late.

Not checked: HLS and the packager across a switch, several streams, Firefox, NATs, login keys, accounts and power loss.
`rate_cap`, `hop_count`, `dead_assignment` and the timing of skips were checked only with one track.

## Fifth review: renditions in the tool

The recorder of the fourth review had no packet capture, so it could not tell why a player was lowered, or whether it had
asked for what it skipped. The tool now has a [run with a ladder](reports/independent-check.md#renditions).

| Choice | Alternative, and why not |
|---|---|
| Each track has its own range of sequence numbers, mask bits and input positions in one record. Most of the 24 earlier rules then apply unchanged. | One record for each track would decode the capture three times, and hide the switches. The [first checker](checking-renditions.md) rejected ranges because comparisons across tracks go wrong silently. One did here: `is_playing` expected half of the chunks of all three tracks. |
| The seeded stream, in which each packet names its index | x264 adds audio and B-frames, but needs a parser that survives splicing. `test_rendition_splicing.py` covers those. |
| A slow downlink is a `tbf` queue on an `ifb` device, after the capture | A queue on loopback itself reordered the encoder's datagrams, and would delay packets before the capture, which `rate_cap` needs at the sender. |
| A lowering is judged from faults, refusals and delays | The player's reason is its own claim. |

The first schedule broke no promise. We then drew seven random ones, which are not in the repository. Each had about 25
overlapping kills, freezes, stopped tracks and slow downlinks in 90 s, and left out `timeliness` for that time.

| Finding | Evidence | Outcome |
|---|---|---|
| **If a player's edges restart while its rendition is stopped, it stays there.** The new edge has never seen that track in a catalog. | 26 players had no video and no notice until the track returned. The schedule now has the case: 14 of 14. | Fixed at the second attempt. The first passed its unit test, but took the stream from the lease, which names it only for a restricted token. |
| **`skip` and `admission`:** that fix ended the stopped track at the player's position, and offered the lowest rendition. | 12 players neither played nor logged 1 to 5 chunks. One was below its live admitted rendition for 1.8 s. | Fixed in `226dd3d`. In a unit test whose origin answers 3 s late, the viewer still passes through the lowest rendition. |
| An origin that had just restarted answered a fetch without the newest chunk. | Once. It counts as caught up while two chunks are in flight, and had the chunk at the next audit. | Kept: the other two origins had it. The rule is stricter than the contract, and can fail so again. |

Five failures were the check's own. Each correction but the first and the third has a test of both sides.

| Error | Correction |
|---|---|
| A chunk of tables alone was foreign if it followed a gap. | It is found by its continuity counters. |
| A track stopped exactly at a keyframe, and its last frame was expected. | No player can know that it is whole, so it is due only if the track went on. |
| An edge that did not carry the track yet answered "not admitted", which counted as an eviction. | With a ladder, that answer counts only as a wait. A waiting notice after playback has begun now counts as an eviction. |
| A frozen edge resumed, and confirmed a release that had waited in its socket. | For 0.1 s after a pause, the requests since its start count. |
| Seed 52004 in the simulator: two replies arrived in the wrong order. | The trace has each reply's echoed send time, and the reader sorts by it. The seed passes. A status that answers no request stays in its place. |

A sixth was a difference from [promises.md](../docs/promises.md#renditions): a stopped rendition interrupts the stream, so it
can explain a shortage. One player was refused stripes, and went to the lowest rendition, as the others returned from such a stop.

Seed 61001 also reported a chunk with other bytes. It lacked one of the encoder's datagrams, from the moment at which the check added
its ingress qdisc. That now happens before the encoder starts.

| Commit | Seed | One track | Ladder | Simulator trace |
|---|---|---|---|---|
| `4d8bc20` | 61001 | Pass | Fails, as above | Pass |
| The same with both corrections | 61001, 61002 | not run | Pass | not run |
| `1b0ef7f` | 61003 | Pass | Pass | Pass |

## Sixth review: browsers

The part `browsers` repeats the ladder's schedule with x264 pictures and seven players in Chromium, and freezes one more
browser for 22 s. A script runs before the shipped page and its worker. It reports the player's events, a checksum of each
slice that the page appends, each presented picture, and each datagram. All rules therefore apply to a browser, and each
planted fault is planted in a browser's session too.

| Choice | Alternative, and why not |
|---|---|
| The worker reports its datagrams. | Decrypting the capture would need a DTLS key log in the product. The price is that a browser's packets have its own times, not the sender's. |
| The page posts its record to the tool. | WebDriver would have to poll a browser that the schedule freezes. |

| Finding | Evidence, seed 1 | Outcome |
|---|---|---|
| With a ladder, the page lost the last whole frame before each gap. The splicer dropped the frame in progress, so the demuxer never saw the end of the one before. HLS shares that code. | 17 times | The splicer marks a whole end. 0 times |
| After a freeze, Chromium's media clock was past the buffer: 7.7 s against 3.0 s. This was on a stream without audio. The picture stood until the stall detector restarted the decoder. | 3 of 3 frozen browsers lost 23 to 42 frames. One had no picture for 2.4 s after its chunks had resumed. | The page seeks back. 1 of 3 |
| The stall detector took 3 s of media that arrived within 30 ms for 3 s without progress. | That remaining browser lost 50 frames. | It also counts the time. 0 of 3, with seed 71001 |

Our wrong guess for the second row was a late skip report of an old epoch. Logging `currentTime` showed the cause.

Three errors were the check's own. It took a browser's RTCP for stripes. It could not order a request and a reply within one
millisecond, and so took a release for a withdrawal. And it expected the frames that were still queued when a page closed, so a
browser's last 2 s are now checked only for what it did output.

The review also found that no rule noticed a stream that stops for good, because unpublished input is due to nobody. With a
ladder, a new rule requires all input outside a track's outage and the 3 s after an origin's failure.

| Programs, seed 71001 | Longest delay of the encoder by the host | One track | Ladder | Browsers | Simulator trace |
|---|---|---|---|---|---|
| `820b58ee` | Not measured | Pass | Pass | One breach, the millisecond above | Pass |
| 12 commits later | 0.4 to 0.8 s | Fail | Fail | Fail | Pass |
| `e5ee8de6` | 1.0 to 3.8 s | Fail | Fail | Fail | Pass |
| `3e33f23e`, on an idle machine | Not measured | Pass | Pass | Pass | Pass |

Other work held the host's load at 60 to 100 on 32 cores during the two failed runs. Their three separate clusters began to skip at the
same moments, so we take both for overloads of the host.
Besides `timeliness`, they broke rules on requests before a skip, on withdrawals and on lowerings. The second also had skips up to
69 ms early, two unanswered joins, one browser that ended its own session, and two single frames that this browser did not output.
None of these was traced. No wrong byte was played, and `order`, `durability`, `dead_assignment`, `hop_count` and `rate_cap` held.
