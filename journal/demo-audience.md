# The demo's audience

## Problem

The demo must show a surge, a power cut and lossy nodes with real nodes, beside a browser that decodes the
video, on two cores. It must also run out of capacity, or nobody ever waits and the reserve means nothing.

## Supply

The defaults of `fogrelay up` (30 fog nodes of 36 Mbps) carry hundreds of viewers, far more than two cores
can run. The demo shrinks each node instead of their number: 60 fog nodes of 2 Mbps, so that a 5% cut is
3 nodes, and 3 edges of 18 Mbps. That supply admitted 25 or 26 of 37 viewers. The cut raised edge egress from
about 29 to 33 Mbps, and the lossy nodes began to be demoted after about 20 s. No chunk was skipped.

Without a forecast, the surge showed only waiting viewers, since joins get the highest rendition or wait. `up --demo` now sets
`expected_viewers = 37`. In one run all 37 played within 5 s: 11, 17 and 9 on the three renditions, and then 16, 21 and 0 after the raises.

## Running 96 homes

Separate processes were not tried: `up` deliberately restarts nothing, and a lossy node needs a hook in its
send path. Both designs below run in the dashboard process, with a UDP socket per home. CPU is from
`/proc/PID/stat` over 50 s with all three events, in one run each on a busy 32-core machine.

| Design | CPU, as a share of one core | p99 delay during the surge |
|---|---|---|
| A thread and an `EventLoop` per home | 117% | 160 to 270 ms |
| One thread that polls every socket, with 3 ms between rounds | 28% | 200 to 270 ms |

The first design reused the production driver and I expected it to take about 20%. It wakes a thread for
nearly every datagram, and 25 viewers receive about 10,000 a second. Polling handles a home's datagrams in
batches, and was chosen. The generated match clock takes another 25%.

That one thread was the first to starve on a busy machine, since Linux shares a core equally among threads. The homes
are now divided among 8 polling threads, with 5 ms between rounds. All three events on 2 cores, old and new alternating:

| Threads | CPU | Beside 8 busy loops, two runs: skipped chunks | p99 delay |
|---|---|---|---|
| 1 | 26% | 167 and 47 | 1,525 and 1,725 ms |
| **8** | 34% | 0 and 0 | 269 and 273 ms |

## What the first run showed

The page reported 36 waiting viewers when 12 were waiting. A waiting player queues at up to four edges, and
the page summed the edges. Dividing by the site count would be wrong as soon as an edge fails, so a player
now tells each edge whether a higher-ranked one already counts it.

## Cross-site requests

The buttons are unauthenticated POSTs on loopback, which any page in the same browser could send. The
dashboard accepts one only if `Origin` equals its own `Host`, and only if that is an IP address or
`localhost`, which defeats DNS rebinding. The page may not be framed. Outside the demo the route does not exist.
