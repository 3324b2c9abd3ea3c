# CPU time for simulated servers

## Problem

Simulated servers had unlimited CPU time, so `match-day.toml` passed although [a real edge saturates](match-day-load.md) on its requests. No redesign of the servers could be
judged in the simulator.

## Options

| Option | Verdict |
|---|---|
| A token bucket in each role, which drops datagrams | The prototype. It has no queueing delay, and puts test code into the roles |
| `cpu_limit`, which charges sent bytes | Requests are free, and they are the bottleneck |
| Measuring the simulator's own CPU time | Not deterministic |
| One resource of six cores | The real edge saturates at 3.3 cores, on one thread |
| Two resources in the host: the role's thread, and all cores (**chosen**) | |

`CpuBudget` charges each datagram, message, handshake and send call. Output leaves when its work is done, and input waits in the socket buffer. The host reads for as long as
the real event loop would, and reports `SendProgress`, so the edge's time slices and its coalescing see the shortage. Traffic between servers is a fixed cost, of which a small site
pays its share. Without a core count, eight scenarios gave the same reports and metrics as before, apart from the new `edge.requests_per_viewer_s`.

## Calibration

The real figures are provisional; [the load's entry](match-day-load.md#results) describes the machine. The costs were fitted to these same runs, so the agreement is no independent test.

```sh
fogrelay-load requests --match-day 1 --webrtc 1 --browser-percent 70 --fog-count 4000 --seconds 3 \
  --server-thread-count 4 --client-thread-count 4 --repair-rates 0,1,2,3,4,5,6   # Across a veth pair.
fogrelay-load scheduler --fog-count 4000 --join-rate 7000 --seconds 3
```

| The real edge's role thread at this many repairs a second | 0 | 40,000 | 80,000 | 120,000 | 160,000 | 200,000 |
|---|---|---|---|---|---|---|
| A full site | 78% | 79% | 90%, 91% | 96%, 97% | 99%; 51-68% answered | 99%; 8% answered |
| Half a site | 40% | 54% | 62% | 72% | 80% | 83%; 89% answered |

A repair thus costs that thread about 2.4 µs, and the other threads about 8. Feeds, direct stripes and updates take two thirds of the thread before the first repair.

| Saturation | Real | Model | Difference |
|---|---|---|---|
| Edge, repairs a second beside a full site's other load | 118,000, 119,000 | 132,000 | +11% |
| The same for half a site's other load | 181,000 | 233,000 | +29% |
| Scheduler, joins a second beside 4,000 fog nodes and 40,000 players | 4,900, 5,300 | 5,050 | -1% |
| That scheduler's thread without joins | 17% | 16% | |

The edge's model figures are the benchmark's operations charged to `CpuBudget`, as `EdgeSaturatesWithin25PercentOfTheRealOne` does. The half site misses the target of 25%. Its real
role thread was at only 83%, and its clients' cores were nearly full, so that real figure is probably too low. The scheduler's model figure is from a simulation with `--payloads-off`: 0.1 cores,
200 fog nodes, 2,000 players and then 1,000 joins in 3 s, multiplied by 20.

## The sharded edge

The figures above are from before [sharding](edge-threads.md). The edge's present costs are fitted to its cores and profiles, on six cores beside a full site's other load:

| Repairs a second | 0 | 184,000 | 282,000 | 437,000 |
|---|---|---|---|---|
| Real cores | 2.7 | 4.4 | 4.4 | 4.8 |

The cost rises slowly, because a busier edge coalesces and batches more. The clients' cores limited the last run, which answered every request. The model saturates at
about 480,000, by calculation, and then overstates the cores by about a fifth. In a profile of 4,000 joins a second, a join cost the role's thread 92 µs with its messages. Its key exchanges
took 110 µs for the channel, which served as the scale, and 65 µs for DTLS.

The costs alone did not stop the collapse of a kickoff, which began with handshakes. The model therefore also got the real priorities: servers' packets first, shedding after 50 and
200 ms, key exchanges on idle cores, and delayed SCTP acknowledgements. It drops a key exchange beyond a backlog of 0.2 s of one core, and does not delay the others.

## The cheaper edge

[The edge's later changes](edge-request-cost.md) left the costs as they were, because the program on the EPYC has only now become about as cheap as the model. The model's figures are by calculation.

| | Real, EPYC | Model |
|---|---|---|
| A repair with a send call of its own, µs | 9.5 | 9.4 |
| Match day's steady phase, cores | 3.6 to 3.8 | 3.0 |
| Six cores: repairs a second that are all answered | 400,000; the next step was 500,000 | 480,000 without shared calls: at most +20% |
| The most that are answered, in one run | 471,000 | About 540,000, where input takes its half of the time: +15% |
| The role's thread saturates at | 716,000 to 780,000 | 726,000 |

The simulated edge shares send calls between repairs, since the role does that. It still pays a call for each delayed acknowledgement. No simulation has offered it this load.

## Wrong guesses

- **A message costs by its size.** At 0.04 µs a byte, statuses with a catalog and a lease cost tens of microseconds, and a simulated edge saturated with 300 of its 1,000 viewers.
  A status now costs 5 µs, and little per byte.
- **Each connect packet is a key exchange.** Clients repeat them while they wait, so an overload fed itself. Charging each connection once raised the scheduler from 4,500 to 5,050 joins a second, and,
  with the previous change, that edge to 740 viewers.
- The scheduler's first costs, 60 µs a handshake and 0.04 µs a byte, gave 3,750 joins a second.

## Limits

- A site with a fortieth of the cores has the right utilization, but each operation takes 40 times as long. A browser's handshake stops such a scheduler for 10 ms.
- Scans of all sessions are a constant 6% of the edge's thread. A redesign of the threads or the scans must change the costs, and measure again.

## Match day on these servers

`match-day-real-servers.toml`, seed 1, collapses in the kickoff and never recovers. At 12 s, with 1,170 viewers, the edges' threads are at 46% and the schedulers' at 55%. At 18 s both are
saturated. Feeds fall behind, so players ask the edges for everything: 50 requests per viewer and second, and 101 in the worst second. 1,614 of 4,000 viewers are admitted, and 23% of the chunks
are on time. One site with an unlimited scheduler collapses too, once its repairs begin.
