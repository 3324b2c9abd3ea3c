# Lending fog nodes between schedulers

## Problem

A scheduler whose pool fell short [referred](pools.md#lending) the player to four others. The player opened a channel to each, which
for a browser is a WebRTC handshake, and then reported to each every 5 s. All players of a site got the same nearest lenders. On 300
simulated sites the busiest scheduler had 31 times the mean load in the power cut. A small site lends the most, and has the fewest cores.

## Options

Only the last was built. The costs of the others are counted, not measured.

| Option | Cost |
|---|---|
| The lender exports node records and a key, and the borrower issues the tickets | Liveness takes a second hop inside the 3.3 s of `dead_assignment`. Introductions, redeemed serials and accusations each need a relay |
| The node moves to the borrower | No further heartbeats. But a small pool cannot share a node, and the reports of the node's players go to the wrong scheduler |
| The node registers with both (**chosen**) | One more channel and heartbeat for each loan |

A borrowed node is an ordinary entry of the borrower's pool, on its own channel. So its liveness is proved directly, no key of one
site reaches another, and an accusation goes to the scheduler that issued the grant. Only the final receipts are relayed, because
the node's serials belong to its own scheduler.

No slot is booked twice: each of a node's *k* schedulers assigns 1/*k* of the free slots of the last heartbeat, rounded up. The
shares are drawn again with each heartbeat, so one scheduler with demand gets all slots within seconds, and a loan needs no size
and no recall. All schedulers see the node's true load and take the emptiest node first, so the pools level each other.

## Results

Simulator, seed 1, unlimited CPU time, one run each. `capital` has match day's mix on 12 sites with a mean of 130 viewers and `site_skew = 1.2`.

| Scenario | Design | Carried | Played share | Cross-site | Cross-ISP | Assignments | Heartbeats |
|---|---|---|---|---|---|---|---|
| `regions.toml`, `--scale 0.2 --bitrate-scale 0.1` | Referrals | 2,588 | 85.1% | 34.1% | | 19,078 | 31,511 |
| | Loans | 2,588 | 85.1% | 33.9% | | 10,729 | 60,399 |
| `country.toml`, `--scale 0.1 --bitrate-scale 0.1` | Referrals, on an earlier commit | 3,470 | 91.3% | 7.3% | 60.9% | 22,418 | 43,955 |
| | Loans | 3,471 | 91.3% | 7.1% | 60.6% | 17,636 | 78,221 |
| `capital` | Referrals | 1,558 | 70.5% | 37.3% | 65.6% | 9,451 | 9,900 |
| | Loans | 1,558 | 73.1% | 45.1% | 60.2% | 7,841 | 20,045 |

These pools have 10 to 13 nodes, so nearly every node is lent and the heartbeats double. In `capital` more bytes cross sites: a player
takes a borrowed node rather than a further stripe of a local one, to spread over failure domains.

## A capital on the CPU budget

Match day's mix, `site_skew = 0.84` on 64 sites and 1.2 on the others, with 2 scheduler cores for 40,000 viewers and unlimited edges. One run each; none broke a promise.

| Sites x viewers; joins within | Schedulers | Played share | Skip-free |
|---|---|---|---|
| 12 x 130; 24 s | Unlimited | 74.1% | 100% |
| | On the budget | 54.2% | 99.87% |
| | On the budget, with `scheduler_weight` set to their cores | 70.0% | 100% |
| 64 x 100; 40 s | Unlimited | 75.2% | 99.92% |
| | On the budget, with weights | 71.5% | 99.83% |
| 6 x 450; 40 s, no cut | Unlimited | 83.9% | 99.96% |
| | On the budget, with weights | 83.4% | 100% |

**On 64 sites the gap is 3.7 points, against a target of one.** The weights matter because a browser's first probe costs a WebRTC handshake at a scheduler that it picks by hash, so the smallest site
got four times its own audience's handshakes.

In the kickoff the capital's scheduler stays below 70%, and the small sites' are at 70 to 80%. Those have 30 to 60 viewers, so each operation takes about a thousand times as long as
at a full site, while the 50 ms after which a handshake is shed and the players' timeouts stay the same. Their players then use other schedulers and direct stripes, and raises come later.
Most of the gap is probably this effect of the small scale: it is 0.5 points on six larger sites, whose capital however has only 2.8 times the mean. The heartbeats of loans and the probes of unlisted browsers are real costs in it.

## Limits

- Two schedulers that cannot reach each other lend nothing. A referral to a silent scheduler used to cover that.
- The first player of a site without fog nodes waits about four round trips for the first loan, and uses direct stripes meanwhile.
- A borrower's ban holds only in its own pool. A lender's ban ends the loans of a node that obeys it.
- A borrower cannot widen a node. A player that can use only four of another site's eight nodes keeps 12 stripes from them, and takes 8 from its edge
  (`test_player_gets_all_stripes_from_few_borrowed_nodes`). This failed the test of the address families in 5 of 24 runs: its homes selected random
  sites, and in each failure one site had all nodes of a family. We first suspected the load and the DNS polling. A prefix table alone still left
  1 failure in 22 runs, with 19 stripes from 4 s until the timeout at 17 s; a player's searches back off to 8 s, and widening takes two. That test now also fixes the width.
