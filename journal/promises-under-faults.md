# The promises of 0.4.0 under faults

A model that wrote none of the earlier code listed the promises of the brief and the manual, and checked them on unchanged programs in private
network namespaces. Its judgements are model-labelled. The first runs were at `7025f2c6`, and the later ones at `7c99fbcf` or with the audit
log's fix. It also wrote the fixes below, so [another tester](#the-repetition-after-the-last-fixes) repeated the checks. [Earlier passes](tests-of-0.4.0.md) cover what is marked *earlier*.

- **Delays.** The kernel had no netem, so a TUN device delayed the packets: 40 ms of round trip on every path, or 60 ms on a browser's line.
- **Power losses.** Each state directory was an ext4 image on a loop device. After SIGKILL, a copy of the image replaced it, which lacks
  whatever was only in the page cache. An ext4 commit covers all metadata, so this can miss an absent `fsync` of a directory. etcd kept its power.

## Finds

| | Trigger | Result | Without the trigger | State |
|---|---|---|---|---|
| 1 | Three origins have 160 tracks, and no fault | Nothing is published, in 3 of 3 runs | 50 tracks play, and so do 160 with a lone origin | [Fixed](many-matches.md#three-origins) |
| 2 | The origin of a CMAF stream pauses for 4 s | The store resumes up to 3 s behind the CDN. hls.js times out on a blocking reload, and then gets a playlist that is two segments older than its own. It stalled for over 1 s after 6 of 11 pauses, and twice showed nothing for the rest of the run, 17 s and over 60 s | No such stall with dash.js, or when only the edge pauses | Fixed: the CDN answers while a waiting reload shows that the client is ahead. The longest stall in 10 pauses was 1.0 s |
| 3 | All servers lose power just after a control or a rotation | It stays in force, but `fogrelay audit` is empty, in 2 of 2 runs | The entries are there without a power loss | Fixed: they are synced before the confirmation. Queries are not |
| 4 | Schedulers restart at the end of a rotation with a short overlap | Up to about 20 s of credit is lost | 99.6% with the default overlap | [Fixed](bugs/restart-after-rotation-loses-credit.md) |
| 5 | Any `fogrelay rehearse`, from `c99f12de` on | It ended with an exception and no report. Behind that, `skip_free_fraction` was always 1 | | Fixed. Ten unit tests had shown it |
| 6 | All three origins are killed for 2.2 s, over delayed links | The two chunks that they had stored but not sent are published 3.1 s late, and logged as skips. That is 2 to 4% of five windows, so `timeliness` fails, in one of two runs | The same seed passes without the delay and the power loss | Not changed. No server had those chunks before their deadline, but [promises.md](../docs/promises.md) has no such exception, so the rule has none either |

A lone origin's log also called two renditions misaligned just after the pause of find 2, probably because they had discarded different backlogs.

## The promises

| Source | Promise | Check | Result |
|---|---|---|---|
| Brief | Played bytes are the origin's, in strict order | Independent check; ten matches with distinct content; overloaded edges; the home gateway | Holds |
| Brief | 99% of the chunks within 3 s | Independent check, outside its planned shortages | Holds, except find 6 |
| Brief | A skip only at the deadline, after edges were asked, and always logged | Independent check. The other runs check only that no index is missing between two plays | Holds |
| Brief | The last 60 s are durable | `fetch` after power losses of one origin, of all three, and of all servers, also just after a rotation and for 10 of 160 tracks | Holds |
| Brief | No assignment to a node that failed 5 s ago; at most two hops | Independent check | Holds |
| Brief | Joins wait, and admitted players keep their bandwidth | Independent check; 263 viewers on overloaded edges | Holds |
| Brief | 12 million viewers, the surge, a 5% cut and silent droppers | Not here: [results.md](../docs/results.md) | |
| configuration.md | No node exceeds its cap | The capture; the kernel's counters for edges with three sending threads | Holds, at 98.2% |
| renditions.md | Switches are at keyframes, nobody is lowered without a cause, and lowered viewers are restored first | Independent check with a ladder, and with seven Chromium pages | Holds. See the limit below |
| renditions.md | 32 streams with 160 tracks; a match ends alone | 26 viewers of ten matches, through eight faults | Find 1, then holds. Only the loss of all servers caused skips |
| origin.md | A failover loses no frame | The leader of 160 tracks killed, paused and isolated | No skip |
| cmaf.md | Each response equals the source's object | hls.js, Shaka Player with both formats, and dash.js, through 13 faults | Holds for over 12,000 responses. Find 2 |
| cdn-fallback.md | A loader uses the CDN in an outage, and returns | Edge and origin killed or paused; the line cut, without UDP, or with 30% loss; a break | Holds. Shaka Player stalled once each for 1.2 and 1.4 s, the latter before the fix of find 2 |
| cdn-fallback.md | The backup replaces a CDN that fails or is silent for 4 s | Resets, status 503 and stalls during an outage | Holds. A silent CDN stops the picture for up to 6.1 s |
| cdn-fallback.md, packager.md | The page plays a signed overflow URL while no edge answers | Chromium and Firefox with nginx, also with one packager paused | Holds, after 1.5 to 5.7 s without a picture |
| browser.md | The page resumes by itself, under 3 s behind | Cuts of 8 and 20 s, blocked UDP, 20% loss, a paused browser, a break | Holds. After a stall Chromium seeks back, and repeats up to two frames |
| home-gateway.md | Devices get the stream, and access ends with the token or its key | Eight faults, each with an expiring token; a power loss while the login service is down | Holds. The log has no token, subject or prefix |
| routers.md | Updates are signed, survive a power cut, and never go back to an older manifest | 24 nodes, with power losses at random times, truncated downloads and the replay of a halted update | Holds |
| routers.md | A node updates only while it idles, and keeps its owner's settings | A match starts during the downloads; an outage in that match | Holds |
| runbook.md, security.md | A confirmed control or rotation outlasts any restart, and is audited | All servers and the key directory lose power at once after each | Holds, after find 3 |
| fleet.md | Credit survives a scheduler's crash, and counts once | Three power losses of all servers, also in breaks | 99.3 to 99.6% of the kernel's count. Find 4 |
| security.md | Secrets are never logged, and are not readable by others | Six kinds of input in `up` and `configure`, and 15 invalid URLs: logs, open documents, arguments and file modes | Holds. A pushed playlist with the key gets status 400, and `origin.toml` has mode 0640 |
| viewers.md, threat-model.md | Stream limits, modified players and a stolen site | *Earlier* | |
| upgrades.md, ingest.md, cmaf.md | Stored data opens; backup encoders; push ingest; a packager's restart | *Earlier* | |

Not reached: real DRM, HTTPS CDNs, a CDN behind the delayed line, browsers on a full cluster of real size, delayed links with 160 tracks,
updates on router builds, a CMAF stream behind the home gateway, and power losses of etcd.

## Changes of the independent check

| Change | Strictness |
|---|---|
| The field numbers of protocol 3, which a test now compares with the schema; packet type 0x66; repair requests inside updates | It had misread tracks, and stopped at the new type |
| A stripe that announces an omission is no repair, and a secondary stripe has its subscription's track | As documented |
| A datagram from a socket to itself is no hop. A starting fog node sends 256 to measure its CPU | A test shows that any other port still counts |
| `--delay-ms` adds its round trip to the rules' RTT | As documented. The capture precedes the delay, so a stripe in flight counts as delivered |

No rule's limit changed. One has become weak by itself: a delay above half the deadline counts as a shortage, as
[promises.md](../docs/promises.md#renditions) says, and a player that holds keyframes often has one. For such a player, any fault of the supply
in the last 15 s then excuses a lowering.

| Part | Without delays | With `--delay-ms 20 --power-loss` |
|---|---|---|
| `processes` | Seed 611 passes | 603 passes; 611 fails by find 6 |
| `ladder` | | 602 and 611 pass |
| `browsers` | | 604 and 611 pass |
| `simulator` | 605 passes | |

Seed 601 of the first two parts broke only the rule for hops, by the datagrams above.

## The repetition after the last fixes

Another model, which wrote none of the product's code, ran each check once at `5cf1e840`. The machine's load average was 25 to 119 on 32 cores.
The independent check had seed 7301 and `--delay-ms 20 --power-loss`. The other scripts ran with their earlier seeds. The judgements are model-labelled,
as are those of its [review of the changed tests](reports/test-review-of-0.4.0.md).

| Check | Result |
|---|---|
| `processes` | **Fails** two rules, both for one chunk; see below |
| `ladder`, `browsers` | Pass |
| 160 tracks on three origins (find 1) | Passes, with 9,370 plays and no skip |
| hls.js and dash.js in Chromium (find 2), and the page in Firefox, through 13 faults each | Pass |
| Controls, rotation, audit log and `fetch` through power losses of three origins (find 3) | Passes |
| Overloaded threaded edges, updates of 24 nodes, the home gateway, and secrets | Pass |
| Credit through a power loss | Passes, at 99.3% of the kernel's count |

The failure is find 6 again. The chunk of 114.92 s was stored when all three origins were killed at 115.0 s, and first reached an edge at 118.02 s.

- **`timeliness`:** 17 players missed it, which is 1.1 to 2.0% of five windows.
- **`due = played + logged`:** 16 of them logged the skip, from 118.07 to 118.38 s. The other exited at 118.10 s, and its log ends with a `gap` from exactly
  that chunk. [promises.md](../docs/promises.md#boundary-cases) requires the skip only 3 s after an edge had the chunk, and the independent rule counts from `t0`.
  We judge that this rule is stricter than the promise, and left it unchanged.

One change of a role followed, which limits long catch-ups. At `0a9ad71c`, which has it, `ladder`, `simulator` and the updates pass with seed 7302.
The other checks were not repeated there. Shaka Player, the loaders in Firefox and the page in Chromium were not repeated at all.

## Errors of the tester's own scripts

- A paused origin died of SIGHUP, because the script's process group had become orphaned.
- The middle of an H.264 frame names no index, so bytes after a skip first counted as foreign.
- Segment names recur after a restart of the home gateway, but below a new prefix.
- The export seemed to be 129% of the fog bytes, which were those of the play events. Those omit the stripes that a player did not need.
- 40 busy loops on an edge's core caused almost no skip. With 150, the viewers skipped 16 to 17% of the run's chunks, and none from 3 s after each fault.
- The page's check first allowed no repeated frame. It now allows 100 ms, because the page [seeks back by design](independent-check.md#sixth-review-browsers).
