# Joins in a bitrate peak at the end of a kickoff

## Problem

With the [site query](site-query.md), joins on ten sites waited 1.0 to 1.3 s at p99 on three seeds, which is the time of a phone's handshakes. But they
waited 2.2 and 3.0 s on seeds 7 and 6, whose bitrate peak meets the last joins. A trace of the edges' ledgers, every 250 ms, showed two causes.

- **The ledger is full while the uplink is not.** Before the peak, an edge had committed 19% of its capacity to feeds, 20% to direct stripes, 22% to joins that were still
  searching, 29% to the reserve for a cut and 10% to repairs. Its uplink was 55 to 70% busy. The peak's repairs then added up to 25 points, for a second longer than the peak lasted.
- **One overloaded edge stopped all the others for 2 to 3 s.** It reported 20 to 40% of its capacity as a shortfall, for one or two skipping or silent players. The other edges' spare rate is
  the lesser of their idle egress and their ledger's free rate. So it was about 1%, although 20 to 40% of their egress was idle, and the promise counts that egress.

A waiting browser also connects to further edges, which takes their CPU time, and delays other joins' answers.

## Changes

1. **Joins in progress and a burst of repairs may share 40% of the reserve for a cut**, as a raise may. Both end within about a second. This holds only for the classes whose searches
   succeed, and only up to the fog supply that is certainly idle, so a full cluster admits as before.
2. **Skips are compared with idle egress.** `CapacityBalance` names the part of the shortfall that is for the skipping players of an overloaded edge, and the idle egress. Starved and lowered players still
   need the ledger's free rate. With an origin of 0.4.0 the two fields are missing, and the old rule holds. A cover counts only while the origins answer, since edges that have lost them cover nothing.

| Wait p99 in seconds, ten sites, one run each | Seed 6 | Seed 7 | Seed 8 | Seed 9 |
|---|---|---|---|---|
| `e12a851c` | 3.04 | 2.22 | | |
| Joins share the reserve, and change 2 | 1.95 | 1.28 | 1.16 | 1.02 |
| A burst of repairs shares it too (**chosen**) | 1.24 | 1.06 | | |
| The same with 70% of the reserve | 1.65 | | | |

Changes 1 and 2 were not measured apart on these seeds. The share and the skips did not change. Runs that differ in any decision diverge, so differences of 0.3 s are noise.
With the other roles' changes up to `a70586e7`, the new seeds 11, 12 and 13 waited 1.15, 0.98 and 1.15 s, and seed 6 waited 1.14 s.

**Wrong guess.** We first dropped change 1, because it gained nothing on seeds 1, 4 and 5: 1.31, 1.67 and 1.03 s with it, against 1.27, 1.21 and 1.25 s. There the joins took the room of revocable raises, and the
tail was the edges' CPU time in the peak. Three seeds were too few to contain the case.

## What it costs

- A cut in the second in which that share is in use finds 60% of the reserve. With a cut of 5% in the kickoff and its peak, on two sites, nobody skipped or was lowered with the joins' share, and 0.1% without it (one run each).
- Edges now admit in more states in which the promise allows it. In `random-8810017` with `ladder,browsers`, an edge admits a player while another's overload is covered, 63 ms after
  all edges have lost the origins. No edge then counts as room, so that breaks `admitted_during_overload`. [This is open](bugs/lost-admission-repeats-in-an-origin-partition.md).

## What stands in the way

- **After a cut of 20%, joins stop for 10 s** (six sites of 200). Edges are overloaded for 8 s of that, and lowered players wait until its end. The promises put both before any join, also before a leaver's successor. In `million.toml` that delays
  0.5% of all joins by more than 1.5 s, by calculation, so its p99 needs the kickoff's p99.5. Only a faster restoration shortens it.
- **A cut of 5% in the kickoff** takes the reserve, and joins then waited 2.4 s at p99.
- **4,000 joins a second at a site**, which is 2.7 times the kickoff's peak, still leave 7 to 9% of match day's audience unanswered for over 5 s, against 20% in 0.4.0 (four sites of 250). A join costs the edges
  2.6 WebRTC handshakes and 1.8 key exchanges there, because a player whose answer is late asks further edges. Browsers without loss and NATs wait 1.3 s at that rate.
- **A browser's first answer takes 100 ms and six round trips.** The channel's hello is one of them, although DTLS has proved the address. A cookie without a hello would need a new handshake.
- Small sites use up their open and cone nodes early, since each player needs all of a small pool's nodes. Phones then take direct stripes, which doubled from second 22 to 29. A pool of 4,000 should not have that effect.
