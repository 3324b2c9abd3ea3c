# The stream index

## Problem

No durable record said where an epoch, a match or a rendition ends. The leader had a match's end only in memory. Edges inferred it
from key ids that advance by two, packagers from key ids and the operator's clock, and players voted among edges. Packagers
echoed periods and open SCTE-35 breaks to the origins, as their only replication. Eleven open bugs that lose data or answer wrongly had this
cause, and three of their reports already concluded that the replicated state must name the match.

## Where the facts live

| Option | For | Against |
|---|---|---|
| One signed document for each track, like the catalog | No paging | A datagram holds about 32 boundaries, and edges kept 1,024 epochs |
| The match serial in each chunk's header, and records derived from published chunks | No commit of their own | Without input there is no chunk, and three of the bugs need no input |
| Empty chunks as records | The log replicates them unchanged | Every consumer of chunks would have to omit them, and they expire after 75 s |
| One chain of all records | One checkpoint | The periods of a lossy input would reach every player, and evict the matches |
| A chain for each track and kind (chosen) | Players get only spans, of about 130 bytes. A missing record is detectable | A second kind of entry in the log |

Only the last was built. A track's format is in the catalog, because it changes only with the configuration.

## Decisions

- **Spans are committed, periods and cues are not.** A span says that a chunk is the last one, which a later leader could contradict.
  A period or a cue is true of the input even if its chunk is abandoned, so it needs no quorum and no record at the start of a term.
- **Every content key starts a span.** A chunk's epoch and key id then identify its span, so a chunk extends a checkpoint, a candidate can tell
  that a chunk's record is missing, and an origin without a disk gets a signed key id from the edges. It costs one record in 5 minutes.
- **A chunk without its record ends the log,** as a hole does. It was never published, and the next leader replays its input. The alternative,
  a record written afterwards, would have to guess the match.
- **The leader takes the serial from its own controls only.** We planned to keep the index's higher serial after a failover. Then a cluster
  that lost its controls would stay in a break. Readers ask for the first span that their match does not cover, so a lower serial is harmless.
- **The serial replaces the vote.** A stale edge has a lower serial than the player's match, so its report is ignored. Without a signed
  record, a player still needs [two edges](playback-log.md#what-failed) to end its match. The player names its match in each update, which replaces the inference from its newest key id.
- **The match ends where the leader says.** If the leader gets `end-match` 2.5 s after the edges, those 2.5 s belong to the match. Edges
  used to cut at their own observation, which is why they disagreed.
- **Packagers read cues only from the index.** Restoring only the missed ones would give an immediate cue two dates, and so two IDs.
- **A copy of the last cue gets a record only every 2 s.** Encoders repeat sections, and five copies a second would evict an open break in 25 s.
- **Records move to a new segment before theirs is removed.** Writing all into each segment would take up to 150 kB of its 4 MiB for each track.
- **Retired keys.** Edges and origins accept their records from an origin, or a new server could not copy the history. An origin does not accept
  them from an edge. The leader starts a span when the signing key changes, for players that trust only the new one.
- **`match-breaks.json` of 0.3.0** becomes unsigned records that never leave the edge. Publication records keep their format.

## What each change gains

| Change | Gain by itself |
|---|---|
| A record at the start of a term | `fetch` lists exactly the published chunks after a leader's crash without input. Two survivors no longer refuse it |
| Edges store spans and return them | A lone origin without a disk repeats no epoch and no key after all edges have restarted |
| Edges locate the end in the index | It survives a restart of all servers. `MatchBreaks`, its writer and four timing rules are gone |
| Keys only for a covered span | An origin that is ahead of an edge's controls no longer discloses the break's key |
| Packagers take the match from the span | A lagging packager serves the end across a failover. The operator's clock and the wait for newer controls are gone |
| A new leader continues the last period's timestamps | They no longer decrease, by up to 352 ms before, at a failover to a standby with earlier input |
| Cues and periods in the index | A break survives any outage of the packagers, at any size of its section. The echo in each poll is gone |

`RandomIndexFaultTest` ends or starts a match just before each of 12 kills or partitions, with 10% loss. In 400 seeds, every edge's index
named exactly the published chunks.

## What went wrong

Four tests of slow and starved players failed once the origin wrote records, although no player got one. The two extra writes had shifted the
simulated disk's random latencies of 0.75 to 1.25 ms by two draws. With the earlier latencies they pass, so `VirtualDisk` draws none for such a
write. Those four results therefore depend on their seed, which is a weakness of the player's downlink and not of the index.

One of them, `SlowDownlinkTest` at 3.5 Mbps without fog nodes, failed again when `PlayerUpdate` grew by the match, and passed after an unrelated
change. Over 12 join times the notice came after 7 to 10 s in eight and after 17 to 18 s in four, against the test's 15 s. In one trace, a packet
train that fits into the policer's burst made `LinkEstimator::run_probe` raise its estimate from 3.3 Mbps to the stream's rate. That is not fixed.

The first version of the key rule asked only whether the viewer's match covers the span. A token that is still valid in a break is authorized for the
break's own serial, so one of 550 schedules with controls still disclosed that key. A viewer in a break now gets none.

An edge first saved its index once a second, on the thread of the lowest priority. An edge that was killed right after `end-match` then lost the
record, in a test on real processes. It now saves at the next tick.

## What remains

The goal was that at most 35 files name match state. A search of `src/` without `testing` for
`match_serial|MatchId|ended_streams|end.match|match_end|MatchBreak` finds 64 in 0.3.0, and found 77 after this change. The index removed the files that inferred a
match, but its readers name one too, as do the signed controls, receipts and leases. [match-table](match-table.md) continues this.

`fetch` keeps its rules for an origin that cannot lead. Requiring a committed record would refuse it on a full disk or without etcd, when it is needed most.
