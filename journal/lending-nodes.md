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
| `capital` | Referrals | 1,558 | 70.5% | 37.3% | 65.6% | 9,451 | 9,900 |
| | Loans | 1,558 | 73.1% | 45.1% | 60.2% | 7,841 | 20,045 |

These pools have 10 to 13 nodes, so nearly every node is lent and the heartbeats double. In `capital` more bytes cross sites: a player
takes a borrowed node rather than a further stripe of a local one, to spread over failure domains.

## Limits

- Two schedulers that cannot reach each other lend nothing. A referral to a silent scheduler used to cover that.
- The first player of a site without fog nodes waits about four round trips for the first loan, and uses direct stripes meanwhile.
- A borrower's ban holds only in its own pool. A lender's ban ends the loans of a node that obeys it.
- A borrower cannot widen a node.
