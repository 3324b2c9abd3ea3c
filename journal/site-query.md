# A browser learns its site from an ICE check

## Problem

A native player learns its site from an 18-byte probe to any scheduler. A browser can send that probe only over a WebRTC connection, so
each join made two handshakes with schedulers, and kept the useless connection, with its consent checks, for 10 minutes. The home's
scheduler was also reached five round trips late, and a join takes its whole stream from an edge until it has fog nodes. A prototype
that gave the harness's players their site showed the gain: it equalled unlimited schedulers on ten sites.

## Options

Only the last was built. The costs of the others are counted.

| Option | Verdict |
|---|---|
| The web server adds the site to `cluster.json` | The published page is static, and usually behind a CDN. Every operator would need a dynamic, uncached endpoint with the prefix table and the viewers' real addresses, and the harness would assume that it exists |
| The edge names the site with its admission | It saves the handshake, but the scheduler's connection then starts one round trip later than before |
| The first connection closes after the reply | It saves only the consent checks, about 30 of 980 µs |
| The page remembers its site | It does nothing for a first visit, or for a phone |
| **An ICE check, whose answer has the site in its mapped port** | No handshake, no state and no configuration. It takes 100 ms and one round trip, and the NAT probe already reads that port from `getStats` |

A scheduler's input threads answer the check from the prefix table, so the role's thread only sends. The username fragment is `site`
and not a suffix of `fogr`, because 0.4.0 answers any such suffix with the true port, which would name a wrong site. It now gets no
answer, and the page probes over a connection after a second. The query is in the page's transport driver, which the simulator runs too,
and the player sees an ordinary probe reply. The player's only change is that a browser sends no hello to a scheduler before it has a site.

## Result

Ten sites of 200 viewers with the servers' CPU budget, one run each:

| Seed | Wait p99, s | Fed by fog nodes, median, s | Share at 0, 5, 10, 14 s after the last join, % |
|---|---|---|---|
| 1, `4c3850cc` | 2.59 | 1.56 | 75, 76, 77, 83 |
| 1, with the query | 1.51 | 1.36 | 78, 80, 84, 86 |
| 2, `4c3850cc` | 1.32 | 1.54 | 73, 74, 80, 83 |
| 2, with the query | 1.02 | 1.31 | 77, 80, 84, 86 |

That is the prototype's gain. `test_page_connects_only_to_the_scheduler_of_its_site` shows it with Chromium and Firefox
behind a NAT.

**What it cost.** A browser outside the table starts its probes about 150 ms later. With the old timeout of 700 ms it then chose before the
first round had answered, and 23% of its bytes crossed sites in `test_browsers_find_their_site`, whose limit is 20%. Its timeout is now 900 ms.

## What a join still costs

A scheduler spends 1,005 µs for each join on ten sites, 374 µs of it on the role's thread, with the steady work of its audience (seconds 19 to 28
of seed 1). That is 75% of its two cores at 1,490 joins a second. A site that borrows much of its supply has about 1,130 µs.

| Work | For each join | µs |
|---|---|---|
| Heartbeats, receipts and reports | 16 messages | 190 |
| WebRTC handshakes | 1.6 | 220 |
| Assignment requests, with the periodic ones | 3.2 | 180 |
| Introductions | 12 ICE checks | 125 |
| Channel handshakes | 1.25 | 80 |
| Site probes of homes outside the table | 6.3 | 70 |
| Consent checks and echoes | 8.8 | 60 |
| Site queries and NAT probes | 5.3 | 35 |
| Edges' stream reports, and receiving the messages above | | 45 |

We looked for further cuts, and built none:

- **The 5% of the homes that the table lacks cost 13 to 20%**, since each connects to up to eight schedulers. ICE checks could time those, but cannot
  carry the distances that select the candidates. A busy scheduler could tell them to search later, which costs each a second assignment.
- Without its error response to an introduction, a scheduler would save 45 µs, and the browser would repeat the check.
- Heartbeats are what `dead_assignment` rests on.
