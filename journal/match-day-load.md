# Match day's requests on a real edge

## Problem

`fogrelay-load site` sent 32,000 messages a second and no repair request. A simulated site of 40,000 viewers sends its edge
106,000 to 239,000 datagrams a second, and 438,000 in a peak. The benchmark thus showed a site on three cores that no real edge could serve.

## The mix

It comes from that simulation, and from one site of 2,000 viewers with `match-day.toml`'s population and `--metrics`.

| | Simulated | `--match-day 1` |
|---|---|---|
| Players by rendition | 61%, 37%, 2%, 0 | The same |
| Feed stripes per fog node and second | 30 to 39, of several tracks | The three highest tracks |
| Direct stripes per player, before and after the cut | 0.2; 0.51 to 0.55 | 0.2; 0.55 |
| Repairs per player and second, before the cut | 1.4 to 2.9 on the small site; 1.9 to 3.7 requests on the full one | 3 |
| In a peak of the bitrate; in the cut | Up to 11.2; up to 7.5 on the small site, and about 10 on the full one | 10, for 2 s each |
| After the cut | 2.6 to 4.7 | 4.5 |

The figures of the full site are its datagrams minus 32,000 updates. The old load has 1.85 direct stripes per player, so it is heavier in bytes. It stays
as the case for bandwidth.

## Design

- **Scripted players, not real ones.** 40,000 real players need more cores than the machine has. The cost is that the load is open-loop: it repeats no
  request, and slows down only [for a refusal](edge-cpu-shortage.md). Real players repeat theirs, so a real overload is worse.
- **Requests follow a timer, and name the origin's newest chunk that is 150 ms old.** A first prototype sent a request when a direct stripe arrived. Four
  players in five have none, and a slow edge would have lowered its own load.
- **An answer counts only if it matches an open request, has the right bytes, and precedes the deadline.** The headline is the worst phase's, because a mean would hide the peak.
- **Counts are kept by chunk,** so the same code gives the figures of a phase and those of a shortage. A chunk's requests continue until the next
  chunk, so about 60 ms of each phase count for the previous one.
- **`edge_requests_per_s` is the best of ten steps.** One offered rate of 600,000 would measure only the collapse.

## Results

These are provisional: a full site on 10 cores of a 32-vCPU machine at a load of 40 to 250, with the [sender alone](sender-alone.md#method). The edge had four cores
instead of six, and the clients four. One run:

| Phase | Requests/s | Answered in time | Feed p99, ms | Cores | Role thread |
|---|---|---|---|---|---|
| Steady | 122,000 | 98.6% | 67 | 3.1 | 90% |
| Peak | 383,000 | 1.3% | 1,794 | 3.2 | 99% |
| After the peak | 127,000 | 62% | 1,221 | 3.0 | 89% |
| Cut | 395,000 | 0.2% | 1,229 | 3.3 | 99% |
| After the cut | 181,000 | 32% | 1,122 | 3.4 | 99% |

Two runs in steps answered at most 119,000 and 118,000 repairs a second. Beyond that the answers do not level off, they collapse: 51% and 68% at
161,000, and 8% at 203,000. We did not find out how much of that is refusal, and how much is lateness. The clients' cores were nearly full from 200,000 on, so the worst rows may overstate it.

With half of its 3.3 cores, the edge delivered 54% of the stripes and repairs, at a feed p99 of 1.9 s, and had not recovered after 6 s. That is no pass of the 45% target:
the edge was saturated before the shortage, and half of that CPU time still leaves most of a core for its role's thread.

## What went wrong

- The first runs showed a collapse at 40,000 to 80,000 requests, with the role's thread at 50 to 75%. `schedstat` showed that the thread waited for a core
  for up to two thirds of the time. `nice` does not act between autogroups. Under `chrt -r 1` that wait fell below 10%, and all figures above are from such runs.
- The test at a tiny size first used whole repair rates, and so missed that the option refused the fractional ones of the full size.
