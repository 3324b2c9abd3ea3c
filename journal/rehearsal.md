# Rehearsing on the deployed cluster

## Problem

`bench` and `fogrelay-load` start their own servers, so a broadcaster could not load its real deployment, with its firewalls, keys and
encoder, before a match.

## Driving the players

| Option | Why not, or why |
|---|---|
| The swarm's threads as they are | They tunnel a virtual network over one socket per thread. A real server needs one address per player |
| An `EventLoop` and a thread for each player | 2,000 threads, each woken by nearly every stripe. Not measured |
| The swarm's step, with a socket per node (`SocketNode`) | Chosen. Every 5 ms a thread asks epoll which sockets have input. The demo's homes now use the same class |

With 2,000 viewers at 4 Mbps, 4 edges as separate processes and a load average near 90 on the 32 cores, one run of 40 s each:

| Run | Cores used of 16 | Lateness p99 | Delay p99 | Played chunks: players; edges |
|---|---|---|---|---|
| Edges alone | 3.9 | 17 ms | 143 ms | 1,234,619; 1,234,619 |
| With 240 fog nodes in the same process | 7.2 | 24 ms | 180 ms | 1,236,759; 1,236,759 |
| The same, and an edge killed at 24 s | not measured | 30 ms | 228 ms | 1,235,588; 1,211,633 |

No run skipped a chunk. The killed edge took its last poll's and its players' last reports with it. The limit on lateness is 50 ms, and
not the 10 ms of `bench`: that harness must place packets on a modelled timeline, while a rehearsal only adds its lateness to the delay.

## Checking the bytes

`bench` compares each byte with a seeded stream. A real stream is unknown, and fetching it from the origin needs the signing seed, which
a load machine should not have. Each player verifies the origin's signature, but that is the code under test. So the recorder also compares
all players' payloads for each chunk, with `memcmp` within a machine and with a digest between machines. It cannot find an error that all players share.
A byte that is changed on the path never reaches that check: it shows as `chunks.corrupt`.

The report comes from `create_report_json` of `bench`, on a description that is built from the records. The keys that
would only hold a default are removed, so that no unchecked promise reads as kept.

## Recognizing a rehearsal

| Option | Why not, or why |
|---|---|
| A flag in `PlayerUpdate` | Only the edge would know, and only from what the player says |
| A claim in the token | A lease replaces the token on later channels, so the lease needs a field too, and the login service a new claim |
| A prefix of the subject, which sets the high 32 bits of the viewer id | Chosen. The id is in every lease, record and channel already, so no format changes |

A real id that has the marker by chance, one in 4 billion, is inverted. Two rehearsal accounts can share an id, which the limit of four streams per account absorbs.

## Yielding

`set-rollout` already asks players to leave, and they then queue again. While a real viewer waits, the kept share of the rehearsal accounts falls by 10% a second.
Dismissing one player for each waiting viewer would free too little, because a viewer without fog nodes costs as much as 17 with them.

**Wrong guess.** Any wait of a real viewer paused rehearsals for 5 s. The player of `fogrelay up` waits during the edge's warm-up, so a rehearsal that began
at once admitted nobody for 5 s. The pause now follows only a wait beside admitted rehearsal players.
