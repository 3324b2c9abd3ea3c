# What an origin believes of an edge

## Problem

Edges outlive an origin's disk, so an origin takes the newest epoch, key id and published chunk from their polls. Any holder of
the cluster secret can poll. With the checks below removed, `stolen_site` achieved this within 3 s on real processes:

| Claim | Effect |
|---|---|
| A chunk or a catalog of the epoch 2³² - 1 | The origin adopted that epoch, which has no successor |
| A chunk 1,000 ahead | The lone origin resigned, and its epoch rose by 7 |
| A key id 1,000 ahead | The key id rose by 50,000, and each step was a new content key |
| A packager's timeline cursor | The origin merged it, and it sets the segment numbers of all packagers |
| Fetches of all chunks | It got the whole log, which was 18.5 s old |

## Proving a position

Only the last option was built.

| Option | Verdict |
|---|---|
| The chunk's signature | The first plan. It covers one SHA-256 of the header and the body, so the proof is the whole chunk. A site can also fetch a chunk that is sealed but not published |
| Sign the header and a hash of the body | A proof of 144 bytes, but a new chunk format for every reader, and still no proof of publication |
| A MAC in each status | No further packet, but up to 100 ms old. After a lost disk, the new epoch would name too early a predecessor, and players would lose chunks without a logged skip |
| Believe what the own log confirms | The claim matters only when the log lacks it |
| A MAC in a channel message after each chunk | One more system call for each edge and chunk, on the origin's main thread |
| A MAC in a 21st stripe | Chosen. It has 12 bytes, and is sent with the other stripes by the fan-out threads |

The key derives from the signing seed, so it survives a lost disk, and every origin can verify it. If the stripe is lost, the
edge reports the previous chunk until the next one. A catalog's version has a MAC of its own, because an epoch without input has
no chunk. A true claim can only be replayed, and an origin keeps the maximum.

A fetch has a proof only for the newest published chunk, since an older one may be abandoned. It has none before the client's
first poll, because a lone origin takes a first poll with its own epoch for a step of the clock.

## Telling a packager from a site

| Option | Verdict |
|---|---|
| A token that derives from the signing seed | Packagers would need a new file in each rotation |
| A new secret | Every existing key directory would lack it |
| The pull secret | Chosen. Packagers have it, sites do not, and the CDN, which has it too, lacks the cluster secret. Origins need one more line, and a restart if it changes |

An edge requests chunks of up to 3 s, 16 predecessors of those or of the newest chunk, and each epoch's first chunk. A site
gets twice that age and that count. A limit by age alone would refuse the end of the previous epoch after an outage.

## Not measured

The cost of the further datagram at 300 edges. It adds 49 bytes to each chunk on the wire.
