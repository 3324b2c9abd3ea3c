# The stream index

Status: the records, their chains and the lookups exist in `src/wire`. No role uses them yet. Everything under "Plan" is
read from the code and has not been run. All sizes are estimates.

## Problem

No durable record says where an epoch, a match or a rendition ends. The leader has a match's end only in memory, edges infer it
from key ids that advance by two, and players vote among edges.

## Options

| Option | For | Against |
|---|---|---|
| One signed document for each track, like the catalog | No paging, and a rotation signs it again | A datagram holds about 32 boundaries, where edges now keep 1,024 epochs |
| Boundaries in the chunk header | No replication of their own | There is no chunk without input |
| One chain of all records | One checkpoint | Periods of a lossy input would reach every player, and evict the matches |
| A chain for each track and kind (chosen) | Players get only spans, of about 130 bytes. A missing record is detectable | Three records for each track at the start of a term |

A change of the content key starts a span. An origin with an empty disk can then take its epoch and key id from signed records,
and need not trust an edge's poll.

## Plan

- An origin keeps pending records apart from its committed `RecordChain`. It acknowledges the newest one whose pending ancestors are durable.
- A term starts with a record in each chain, which commits together with the inherited chunks. Any record commits after all earlier
  chunks and before any later one.
- A candidate copies its voter's records, and continues the newest one whose `predecessor` it can reach. Chunks of earlier epochs
  after that predecessor are abandoned. It writes a record for an inherited epoch that has none.
- The log stores records in a frame of their own, and rewrites them before their segment expires.
- The leader takes the match from its own controls, never from an edge. It keeps the index's higher serial until its own one changes,
  so that a lost control file starts no match.
- An edge stores its spans, and uploads those that an origin lacks. It extends its checkpoint to each chunk with the newest span's epoch and key id.
- A packager holds a chunk until the checkpoints of all three chains cover it.
- An edge cannot sign, so `match-breaks.json` of 0.3.0 cannot become records without the leader. Its migration is undecided.
