# Fog nodes hold cumulative receipts, and each account has one quota

## Problem

A player sent a scheduler the bytes since its last request. Only the player held them, so
[an exit without a scheduler](bugs/uncredited-bytes-lost-at-session-end.md) lost them: 11% were credited in one test. Over ten earlier bug
reports patched this scheme with serials, ages, a handover between sessions and a guess at what a previous process had counted. A
scheduler answered before its write, so a crash lost 18 s of confirmed credit. A request named no match, and
[went to the next one](bugs/last-report-goes-to-next-match.md). Each scheduler had its own limit of 25 Mbps for an account, which is 7.5 Gbps on 300 sites.

## Options

The figures are estimates for a site of 40,000 players with 22 subscriptions each.

| Option | Verdict |
|---|---|
| One total for each subscription, of which the scheduler stores the maximum | 900,000 durable entries before churn, and a log of 0.7 MB/s. A node that changes its scheduler needs them moved |
| A sealed total that the node carries to any scheduler | A node could replay it at 300 schedulers, and use up honest accounts' quotas |
| **The node offers a serial, bound to one scheduler, every 15 s. The player signs the total of that serial** | Chosen. A node's serials are consecutive, so the scheduler stores a few ranges for each node |

A player accepts a new serial only if the offer repeats its latest receipt, and moves the bytes beyond that to the new serial. Each byte
is thus signed under one serial, whatever is lost. A change of the lease's match forces a new serial. The player also submits the last
receipts of ended subscriptions, because a crashed node loses its open ones. It needs the node's proof of the serial for that, or it
could use up the serials of other subscribers.

The used serials and the changed day files go into one checkpoint, which is synced first and serves as a redo log. Only then does a
status list the serials, so a crash loses only receipts that nodes still repeat.

## The quota

| Option | Verdict |
|---|---|
| Divide 25 Mbps by the number of sites | 83 kbps, which is below any honest viewer |
| Send each receipt to the account's home | 300 sets of serials for each node, and the node would learn which receipts share an account |
| Correct the totals at the export | It needs rows for each account: 12 million a day |
| **The home has the token bucket, and other schedulers draw from it in advance** | Chosen. The requests travel with the polls between schedulers |

A receipt beyond the balance is not confirmed, so the node repeats it, and a late grant loses nothing. Each scheduler has 1/N of an
overdraft for the time until the first grant.

## Results

| Measure | Before | After |
|---|---|---|
| The ledger of a full site in one thread, with decoding but without sockets; three alternating runs on a busy machine | 176,000 entries/s in 8,000 messages, 2.7 MB/s with the replies; 6.2 to 7.0% of a core | 61,000 receipts/s in 7,600 messages, 3.2 MB/s; 6.5 to 7.5% |
| One account that forges 40 Mbps at each of four real schedulers for 19 s | 276 MB, with a bucket at each scheduler | 88 MB, of a bound of 97 MB |
| Credit against nftables counters, while nodes change their scheduler or their site is removed | | 99.9% for the worst node |
| `final.toml` in the simulator at scale 0.1, one seed; other changes lie between the two builds | 357 carried, no skip, p99 365 ms | 357 carried, no skip, p99 373 ms |
| `ReceiptPathTest`: half of all messages lost, the rest delayed or repeated, a crash every 25 s; 40 seeds | | Exact to the byte, for each of three matches |

The scheduler's load is thus unchanged: a third of the entries, each with a key derivation and a 16-byte key id. Copying the used serials
for the checkpoint stops its thread for 1.2 ms each second.

## What it costs

- The limit by a node's used slots is gone, because the node's own heartbeat set it, and it caused several of the earlier bugs. A modified
  player can now overstate for an unmodified node, within its account's quota.
- By estimate, the receipts add 2.7 kbps to a player's uplink: 45 bytes every 3 s for each of 22 subscriptions.
- A scheduler that never returns takes about 20 s of credit with it, instead of 5 s.
- After the loss of a scheduler's disk, a modified node can replay 30 minutes.

## What failed

- The first attempt changed 40 files at once, and was never compiled. This one too held the player's and the scheduler's central files
  for half an hour, because the wire format, the node, the player and the scheduler change together.
- A restarted node skipped 65,536 serials past the scheduler's highest. Two restarts within one period would have reused serials. The
  scheduler's clock now gives the first one.
- A status listed the lowest ranges. One receipt beyond its quota would have kept all later ones unconfirmed for 10 minutes. It now lists
  the ranges of the reported receipts, and then the highest.
- The first version kept the limit of five messages a second, and let replies pace a backlog. That suits the usual 174 subscribers, but
  carries only 1,650, and a node may have 8,192. A review of the limits found it; `KeepsUpWithTheLargestNode` gets 22% under that limit. A node now sends in proportion to its
  subscribers. Its reports beyond five a second have a budget of their own, so that a flood displaces no small node.
- `test_match_gets_no_bytes_of_the_previous_one` still found 10 kB in the next match. Its player had run on for a moment, and had received
  them under the next match's lease. The test now suspends the fog nodes too, and 0.3.0 fails it with 40 kB.
- Two tests failed that have nothing to do with credit, and the extra bytes on a policed line were the first guess. With receipts turned
  off they failed as often. Both [had passed](bugs/policed-viewer-skips-before-switch.md) by [their timing](bugs/restarts-admit-further-viewers.md) alone.
