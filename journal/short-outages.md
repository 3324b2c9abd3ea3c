# Short outages on a full ladder, and false capacity estimates

## Outcome

Only the fix for a restarted edge is in use. The changes that the tables below mark as kept are in
[short-outages-servers.patch](short-outages-servers.patch). They mend the schedules on which they were developed, but not new
ones: of 1,800 from seed 9,500,000, 61 fail with the patch and 58 without it, and the severe ones have 88.84% of their
chunks on time instead of 88.96%. The player's longer wait alone fails 14 of 560 new transient schedules instead of 15.
A set of failing seeds overstates every gain, because any change reshuffles runs that failed by a narrow margin.

## Problem

Of 10,000 random schedules, 38 transient ones broke `timeliness`, and 36 severe ones revoked or stopped a stripe. All but two
of the transient ones had a ladder. A lower rendition's chunks last up to 250 ms, so its delay is about 0.6 s without any fault.
An outage of 0.9 s then leaves half a second, and every duplicate in the recovery costs a skip.

The *hard set* is the 30 of those schedules that a short fault other than a rendition outage broke, each with three seeds. All
figures are from the simulator. Any change reshuffles a run, so a difference of five failures is noise.

## Each change by itself

| Change | Failed of 90 | Skips | Kept |
|---|---|---|---|
| None | 71 | 10,390 | |
| A player waits 0.6 s longer before a source is a suspect | 38 | 6,793 | No, see below |
| No staggering at fog nodes | 58 | 7,963 | Only for a burst of late chunks |
| Fog nodes order all tracks by chunk age, and omit revocable stripes by queue length too | 62 | 9,719 | Yes |
| Direct stripes have a lead of 0.5 s over repairs | 63 | 9,655 | Yes |
| A second feed starts only if that edge has newer chunks, and a stopped track with subscribers stays primary | 64 | 9,473 | Yes |
| An edge ignores a feed repair of a queued stripe, and discards feeds by chunk age | 67 | 7,236 | The first half |
| A gap of 200 ms counts as an outage | 67 | 9,821 | No |
| The deadline guard asks later | 70 | 9,799 | No |
| Large repairs are refused from 0.4 s of backlog | 70 | 10,515 | No |
| A feed counts as stalled 370 ms later | 70 | 11,109 | No |
| Repairs are refused 60 ms before the deadline | 71 | 10,003 | No |
| No request to move, and no cancellation of released direct stripes | 72 | 12,187 | No |

Discarding feeds by age gave fog nodes a backlog of 1.4 s after an edge's long freeze, and 18 of 39 viewers were not playing
7 s later. Asking fog nodes for repairs on a line that has been measured as slow mended schedule 8006904, but failed two tests
of shared slow lines.

A restarted edge also took every track for stopped whose first chunk had not yet arrived, and switched its players to another
rendition (schedule 8000779). The tracks now become live together. The wrong guess was that their grants cost nothing in the
ledger: pricing them from the catalog changed nothing.

## The player's changes, which are not in use

[short-outages.patch](short-outages.patch) applies on top of the other patch. It makes a player wait 0.6 s longer if four or
more stable sources fall silent together. It also removes five rules: the retransmission credit, two inferences about a pending
retransmission, the extension of a source's backlog, and the exemption of a busy suspect. The wait failed tests of slow lines
until it was limited to sources older than 5 s. With the patch, `TransportTest.UsesTcpWhileUdpIsRateLimited` still fails by one stripe.

| Build | Hard set, failed | 480 severe schedules: on time | Failed |
|---|---|---|---|
| Without any of these changes, on a later base | 62 of 90 | 86.88% | 11 |
| With the changes to edges and fog nodes | 54 of 90 | 86.69% | 20 |
| With the patch too | 34 of 90 | 86.60% | 16 |

The second row has a slightly later base than the others. The cause of the loss in severe schedules has not been isolated.

## False estimates

Traces of the estimator in 14 schedules with a revocation showed four causes.

| Cause | Change |
|---|---|
| One low sample lowered a refuted path delay, so the following samples read as a growing queue. | The path delay stays until a sample is below half of it. |
| Probes that were answered without a delay counted as lost, and two lost tests prove a full queue. | Such a reply is no loss. |
| An edge under a CPU quota read its own pauses as a queue, and its estimate fell to as little as 1%. | Probes that overlap a pause yield no sample. |
| A queue standing on an intact link kept the capacity at 95% of the cap, which counted as a shortfall. | A shortfall starts below 93%. |

Together they left a revoked or stopped stripe in 13 of the 36 schedules. A delay spike still causes revocations if a small real
queue follows a refuted test, because that clears the path delay. Without the clearing, a node does not yield to a household
flow that nearly fills its link.

## Announcing a shed subscription

A node that had shed a handed-over subscriber stopped without a message, and the player needed three chunks to notice. The node
now says so, if the player is in contact. In `fog-short-of-cpu.toml`, viewers without a skip rose from 76.8% (72 to 80%) to 79.5%
(76 to 81%) over eight seeds. Releasing stripes with a probability of 1.4 or 1 times *d*/20 instead of 2 gave the same mean.
