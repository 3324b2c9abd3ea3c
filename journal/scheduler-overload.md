# A scheduler under overload

## Problem

With [real CPU costs](server-cpu-model.md), match day's schedulers saturated 2 s into the kickoff and never recovered. They lost heartbeats, so half of the slots vanished.
Players took the silence for a failure, and opened channels to further schedulers. Each failed source also started another search 150 ms later.

## What each step gained

`match-day-real-servers.toml` at `--scale 0.25`, with unlimited edges and seed 1. One run each. Other roles changed between the rows too.

| Step | Scheduler-seconds above 95% | Played share | Wait p99 | Skip-free |
|---|---|---|---|---|
| Before | 430 of 520 | 45.7% | 24.8 s | 96.9% |
| One search after a failure, retry times, and accepting a delayed answer | 437 of 520 | 48.2% | 26.8 s | 99.9% |
| And [loans](lending-nodes.md), for the first 45 s | 109 of 180 | | | 100% |
| And an input thread, heartbeats first, and one introduction for each hole | 0 of 520 | 83.2% | 0.9 s | 100% |

The last run had nine violations of `admission`, which [the holders' entry](slot-holders.md#wrong-guess) explains. With that fixed, and the edges on their budget too,
the whole match breaks no promise and plays 84.8%, against 83.9% with unlimited servers. No scheduler saturates, and 727 of 11,268 requests are refused.

**Wrong guess:** we expected the requests to be the load. The four saturated schedulers handled only 110 to 240 messages a second together. The rest was browsers: two WebRTC
handshakes for each join, and an ICE check with an introduction for each of about 14 nodes, repeated until the hole is open. A refusal saves none of that, and a delay causes more repetitions.
By calculation the kickoff needed 1.6 threads. So the first step only keeps an overload from causing skips, and the capacity comes from the second core.

## Design

- **The signal is the driver's input delay.** A fixed rate of requests cannot know what handshakes have cost. The simulator gives the datagram's age, and the event loop the duration of its backlog.
- **Retry times form a queue.** Each refusal reserves the time that its tickets will take, so refused players return one after another. A search for extras waits 5 s.
- **Heartbeats have their own packet type**, so the kernel steers them to the socket of the role's thread. The type is authenticated, and counts only from a fog node.
- **A repeated request keeps its id.** The player accepts the answer to either, and the scheduler ignores a repetition that was queued when it answered.

## Cost and calibration

`fogrelay-load scheduler --fog-count 4000 --server-thread-count 2`, one run each on a busy machine:

| | One thread | With the input thread |
|---|---|---|
| The role's thread without joins | 16 to 18% | 11.5% |
| Its time for each join, at 3,000 a second | 185 to 201 µs | 142 µs |
| All threads for each join | The same | 153 µs |
| Completed of 7,000 joins a second, which do not retry | Not run; 4,900 to 5,300 earlier | 4,569, with all heartbeats answered |

The last figure is no gain: the input thread sheds handshakes after a backlog of 10 ms, while the role's thread was at 80%. The model's costs for that thread are fitted to the first two rows, and
imply 6,400 joins a second. The costs of the input thread, WebRTC handshakes included, are the edge's, which runs the same code; we did not measure browsers at a scheduler. That lowers a handshake from 240 to 105 µs,
and is part of the last step's gain. In the profile no function of ours exceeded 5%, so we optimized none.
