# A large failure on the servers' CPU budget

[A later design](step-down-on-refusal.md) has replaced the decision and the length of the hold.

## Problem

With [the servers' CPU time](server-cpu-model.md), a loss of 35% of the fog nodes made 63 to 97% of the viewers skip, against under 2%
[without a limit](step-down.md). On three full sites in real time, a cut of 20% made 99% skip.

Unless stated, figures are from the simulator: match day's homes, 600 viewers at two sites with a forecast, keyframes every second, a fault that
starts at a keyframe and spreads over 2 s, and one run each. The share that skips is over the whole run. Only figures in one cell compare.

## The limit

A full site has 40,000 viewers and 0.94 s of the role's thread a second, so a viewer gets 23.5 µs of that thread, and 145 µs of all cores.

| Work | Role's thread, µs | All cores, µs | A second, if the edge did nothing else |
|---|---|---|---|
| An update and its status | 3.5 | 13 | 6.7 for each viewer |
| An offer | 3.2 | 10 | 7.3 |
| A repair request and one send call | 1 | 8.5 | 17 |
| One direct stripe of the highest rendition, for 1 s | 5 | 90 | 1.6 |
| A handshake with a second edge | 120 | 160 | 0.2 |

Feeds, renewals and ordinary repairs take a third of both. So in the second after a failure, a player can have about one offer, two updates and
two repair requests. It cannot have a direct stripe, and only one in seven can have a handshake.

We measured 9 requests and 22 to 30 send calls for each viewer and second. Each lost source changed the direct stripes, so a player sent up to
seven updates in 0.1 s. The edge had the bandwidth, granted them, and refused nobody until its input had waited for 0.5 s.

## Design

- **The edge decides.** Updates report lost stripes. `SurgeDetector` declares a surge at 0.08 for each player within about 1 s, if they are of several nodes, and
  3,000 at a full site or input waits for 20 ms.
- **Unrequested offers.** The edge then sends every player the lowest rendition's offer at each keyframe of the last 1.3 s, and at each new one. A player
  keeps them, and takes one at its first lost stripe. That needs no answer. It reports the switch 1 s later, unless it has or needs direct stripes.
- **Pacing.** From its first lost stripe, a player that holds keyframes sends an update at most every 150 ms, and every 400 ms in a surge, and a batch of
  repair requests every 200 ms. It requests nothing that the switch replaces.
- **No shedding of repairs** in a surge, and no restorations, raises or revocations.
- **The second edge's channel** is opened within 10 s of the first hold, and kept. While the home edge reports delayed statuses, a player opens it only
  for a late chunk, and tries no third edge.
- **Deferred repairs.** An open second channel lets a browser defer requests too, but a player that holds keyframes defers those of at most three chunks.

## What each step gained

| Step | Viewers that skip |
|---|---|
| The flag in statuses. The player asks for the offer, and sends an update every 400 ms | One site without a forecast: 72 to 29%, and 0% with an earlier trigger. With a forecast 25% remain |
| The offer in the first reply, a channel that is kept for 60 s, and longer repair timeouts | 25 to 21%; throttled 13 to 29%. The first was removed again |
| Unrequested offers | 36 to 2.3%; another start 21 to 8%; throttled 32 to 19% |
| A trigger at 0.08 lost stripes instead of 0.2 | Throttled 19 to 2.3%; adjacent 23 to 0.5% |
| The channel in advance | No gain, but `no_second_edge_asked` fell from 461 and 518 to 1 |
| Pacing from the first loss, alone | 50% lost: 65 to 63%; 35% at once: 70 to 89% |
| No shedding of repairs | 35% lost: 26 to 4.3%; 50% lost: 63 to 53% |
| The first update reports the loss, which had been counted a tick later; no revocations; fewer probes of the second edge | 35% lost: 4.3 to 2.3%; 50% lost: 53 to 2.0% |

Timing matters most. The last row moved the trigger by about 0.15 s, and is the only one that changed the loss of 50%. Its three parts were not measured apart. The offers take the thread for 0.14 s, and must not meet the peak of the requests.

## What failed, and wrong guesses

- **Queued input as the trigger.** Input waits only above 90% load, and is 0.3 s late a moment later. It remains the rule for machines that are slower than the model.
- **Inferring losses from `fog_stripe_count`.** Attempts to reach nodes behind NATs change it too, and lowered viewers during a kickoff.
- **Repairs are the class to shed.** In a surge they are the cheapest request, and the only way to finish the old rendition. Most skips lacked one stripe of 20.
  Carrying repeated requests in updates, which are not shed, gained little, because it triples their cost.
- **Stepping down only at two lost stripes,** to spare viewers in small cuts: throttled 2.3 to 23%, scattered 0.8 to 6%.
- **Opening the second channel only for a due chunk:** no gain. The edge already drops handshakes in a backlog.
- **Forcing the edge to send four chunks' direct stripes in one call:** 4.3 to 3.2%, and 53 to 49%. Not kept.
- **Stepping down at once on a narrow line.** It needs too long for the lowest rendition's old chunks, so such players keep the earlier rule. They skip with both, and
  are most of the remaining skips.
- **Lowering without evidence of the player's own.** It broke `rendition_lowered` for up to 1% of the viewers, mostly new ones. A player now needs a refusal, or a keyframe that
  it released after half of the deadline. The edge refuses further direct stripes to a player that has its offer.
- **A longer deferral is free once the second channel is open.** In a bitrate peak of a fully raised system, all players' deferred requests became due together,
  and the edges shed them. On the first 73 s of `match-day-real-servers.toml` at `--scale 0.3`, seed 5101, the share without a skip fell from 82% before this work to 54%.
  Shedding no repairs gave 89%. Deferring at most three chunks, and none while the edge is busy, gave 99.9 to 100%, with or without shedding. The failure cases
  had not shown it, because their systems were not fully raised in a peak.
- **One node's failure as a surge.** With 100 nodes, one carries a stripe of a sixth of the viewers, and its ordinary departure lowered hundreds. Updates now name the node.
  The wait for a second node delays the trigger in a small simulation, but not at a full site.

## Results

The homes and faults of match day, with 500 viewers at two sites that join in 16 s, and the fault at 30 s. The viewers then play about 2.9 Mbps, so the system is not fully raised.
Seeds 5111 to 5113; the share is over the whole run of 35 s. The edge also [batches each player's repairs](edge-threads.md) in these runs.

| Case | Viewers that skip, % | Gap p99, s | Target |
|---|---|---|---|
| 35% scattered | 1.8, 0.2, 0 | 0.24, 0, 0 | 2% |
| 35% adjacent | 0.2, 0.4, 0 | 0 | 2% |
| One ISP of 35% | 0.8, **4.8**, 0.4 | 0, 0.08, 0 | 2% |
| 20%, and all schedulers | 0.2, 0, 0.2 | 0 | 2% |
| 35% throttled to a fifth | 1.2, 0.6, 0 | 0 | 2% |
| 50% adjacent | 0.8, 5.8, 0 | 0, 0.26, 0 | 10% |
| 35% scattered, keyframes every 2 s, for which that start is the best case | 0.6, 0.2, 0 | 0 | Gap of 1 s |
| 35% at one instant, one seed | 35 | 1.3 | None |

One skip of the 50% case broke `no_second_edge_asked`, and the instant loss broke `timeliness`. A seed from the tuning, with 600 viewers, is worse:
3.3% for 35% scattered, and 9.5% for 50%.

The gain is no artefact of small shares of a core: with 2,400 viewers at two sites, a cut of 20% made 0.3% skip. `million.toml` with 10 sites and 2,160 viewers
had 97.8% without a skip, and its dead site added none. Both runs had only the first four steps of the table.

`match-day-real-servers.toml` at `--scale 0.25`, seed 5102, breaks no promise and has no skip. It has 2.58 requests for each viewer and second, and 5.2 in the worst
second; the targets are 2 and 5. Its cut of 5% is a surge, so the mean bitrate falls to 2.4 Mbps for some seconds. It was not run at full size.

## Open

- **A loss late in the keyframe interval.** The players have released the keyframe, so the edge must supply the rest of the old rendition to all of them. With keyframes
  every 2 s and a bitrate peak, 92% skipped, with a gap of 1.3 s at p99; 9% did without a CPU limit. A hold of the whole interval needs a longer deadline. [Substitute stripes](substitute-stripes.md) now cover it.
- **All fog nodes lost,** with a lowest rendition of 300 kbps: 36 to 68% of the chunks are on time in the next 7 s. All cores are saturated, because a chunk is 20 datagrams however small it
  is. By calculation they take 94 of a viewer's 145 µs, before any request. Several stripes in one datagram would remove that.
- **The return.** 10 s after the nodes return, the bitrate is at 81% of its earlier value.
- **Requests** are about 2 for each viewer and second once all have joined, of which 0.2 renew the second channel. Whole runs have 2.6 to 3.8, and 4.5 to 8.4 in the worst second of a failure.
- **Joins of 4,000 a second at a site** leave some unanswered for over 5 s. The kickoff's peak is 1,490.
