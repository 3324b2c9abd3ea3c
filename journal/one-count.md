# One count behind the operator's figures

## Problem

Three meters summed the increases in players' updates: one for `status` and the operations page, one for `report`, and the session
records. Each had its own cap and its own losses. Testers compared them with the players' `--events`:

| Case | Players | Shown |
|---|---|---|
| Skips of two outages of 20 s, 10 viewers | 7,739 | 435 in `status` |
| Skips of an outage of 110 s | 1,856 | 1,000 in `report` |
| Plays of a short match | 82 | 67 in `report` |
| Plays at 40 Mbps | 6,603 | 4,470 in `report` |
| p99 delay on a full ladder | 1,174 ms | 245 to 283 ms |
| Waiting viewers after an outage | 9 | 15 |

## Counting a chunk once

After an unanswered update, a player cannot know whether the edge has counted it. No protocol removes that doubt, so the aim is to
make the doubtful amount small, and the case rare.

| Option | Verdict |
|---|---|
| Merge each player's totals in the reader, as `sessions` does | Not built. After an outage of all edges, each poll of `status` would join one record per viewer, and Prometheus cannot do it at all |
| The new edge tells the old one what it has taken over | Not built. The edge that must be told is the unreachable one |
| An edge counts a report once the next one confirms it | Not built. It moves the doubt to the confirmation, and delays every figure by 2 s |
| **The player offers its counts to one edge, and withdraws the offer if that falls silent** | Chosen |

Each update has the sum that this edge has accepted, and the open offer. The edge sets its count for the player to their sum, so a
lost, repeated or reordered update changes nothing. An offer goes only to an edge that has answered within 4 s, so an outage's skips
wait in the player. If only the answers are lost, the withdrawal still arrives. An edge that has been paused ignores the offers in its
socket, and counts them when the next update shows them as accepted. An edge remembers an open offer for 10 minutes, in case its
answer was lost. [Little remains](bugs/last-update-counts-in-doubt.md). The counters for Prometheus must not fall, so they are the highest value so far,
and [that of skips waits for the confirmation](bugs/skip-counter-keeps-withdrawn-offer.md).

The reporter outlives sessions, so skips that are logged after a match's end are offered in the break. The increases stay in the
update: they tell the overload detector who skips now, and players of 0.4.0 have nothing else.

The bound on a modified player is twice the fastest track's chunk rate, times the age that the player claims, up to 24 hours. That is
looser than 1,000 chunks. The lease's signed start would be tighter, but a player gets a new lease after just the outages that matter.

## Surviving a crash

An answer accepts an offer, so the edge must keep it. Writing before the answer, or through a mapped file, would let a stalled disk
stop the stream. A thread appends each increase to a journal instead: at once for the first 100, and then every 50 ms. A killed edge
therefore loses the updates of at most 50 ms. The journal is synced every second, and a changed boot id marks a power loss. The sums
across restarts are gauges of their own, because a counter that fell slightly after a power loss would look like a reset to `rate()`.

## Counting a viewer once

The player names the one edge that counts it. A first version let the new home edge count at once unless the old one was silent.
`RandomOutagesOfEitherDirectionChangeNoCount` then counted 2 viewers of 1. Now the old edge must answer the release or time out, and
the new one has the viewer as `arriving` until then. `status` adds those only while an edge does not answer, so a crash causes no dip.

## Delay

The delay is measured at the release. Counting each chunk with its report's worst delay cannot give a p99 within 10%, and a histogram
would take up to 50 bytes. An update has eight ranks of one byte each instead, dense at the top, each within 1/32.

## What an answer lacks

Each edge stores when its records began, the earliest admission that its players have named, and when sites joined or left its list.
A site whose records begin after the cluster's first viewer, and that was not added then, has lost them. The tolerance is 3 s. If no
surviving edge has had a viewer, a cluster that has run for a minute counts as having had one.

## Cost

A home update grows by about 25 bytes, and a move between edges takes one further update. Counts reach an edge up to 2 s later after an
outage. An edge appends up to 20 journal lines a second, and rewrites the current minute's session records every 1 to 5 s: 0.45 MB/s on
a full site. The protocol stays version 3, and 0.4.0 reads the files.
