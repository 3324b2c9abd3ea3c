# Deferring input to a near timeout

**Decision.** A node may tell its driver that datagrams can wait for its next timeout. The driver then
passes each one with the time at which the kernel received it. A player does so unless one stripe would
complete its oldest chunk or a repair is outstanding, and omits its ticks until that chunk can be complete.
It gained a fog node nothing ([fog-cpu-floor.md](fog-cpu-floor.md)).

## Problem

A player must use at most 1% of a core, and used 1.5%. Full fog nodes spread their subscribers over the
chunk interval, so its 366 stripes a second arrive one by one: 459 wake-ups a second with its ticks. The
profile is flat, because every wake-up starts with cold caches. Nineteen of a chunk's 20 wake-ups
achieve nothing, since only ticks start repairs and only the last stripe releases the chunk.

The first answer, a setting `max_receive_delay_ms` that read the socket only at ticks, reached 0.89%. It
was off because it added delay, and nobody knew how much: the bench did not model it.

## Options

The bench now postpones what a deferring node sends and plays, so the cost shows in its reports.
`final.toml --scale 0.15`, simulator, seed 5; all carried 539 or 540 with no violation.

| Variant | p50 / p99 / p99.9, ms | Wake-ups per second |
|---|---|---|
| No deferral | 191 / 297 / 333 | 459 |
| Always, with the wake-up's time (the old setting) | 197 / 309 / 347 | 111 |
| Always, with arrival times | 196 / 302 / 338 | 101 |
| Unless two stripes or fewer are missing, with the wake-up's time | 192 / 303 / 339 | |
| The same with arrival times | 192 / 297 / 333 | 139 |

With seed 6, no deferral gave 194 / 297 / 332, a threshold of two stripes 195 / 296 / 330, and a
threshold of one (chosen) 196 / 296 / 331 at 124 wake-ups. `fog-rich.toml` moved as little.

The two halves each remove 6 ms of the old setting's 12 ms at p99:

- **Arrival times.** Without them each source's lag looks up to a tick longer, and every repair starts
  that much later. Repairs are the p99. We expected the delayed release to be the whole cost.
- **Waking for the last stripe.** A chunk in the tail waits for one straggler or one repair, so the
  player is listening exactly when the p99 is decided. Only chunks whose last stripes come together,
  which are the fast ones, wait for a tick.

CPU time, two rounds side by side on a loaded machine, where everything costs about 1.5 times as much:
2.18 and 2.51% without deferral, 1.19 and 1.45% as chosen, 1.19 and 1.29% always deferring.
[performance.md](reports/performance.md) has the idle figure.

## Omitting the early ticks

We had extrapolated 0.91% for an idle machine. It measured 1.16% (one run), still a miss, and 100 of the
124 wake-ups were now ticks.

The p99 is set by chunks that lose one of their *slowest* stripes. The repair of an early stripe can wait
until the chunk would have been complete anyway, and still starts before those. So the player keeps a
decaying minimum of the time from a chunk's reference time to its completion, and sleeps until then, for at
most one chunk interval. Near the deadline it does not.

| Seed 8 | Wake-ups per second | % of a loaded core | `final` | `fog-rich` | `all-droppers` |
|---|---|---|---|---|---|
| A tick every 10 ms | 123 | 2.22 | 189 / 289 / 324 | 165 / 263 / 338 | 202 / 307 / 342 |
| None before the earliest release | 85 | 1.65, 1.61 | 189 / 290 / 325 | 165 / 261 / 334 | 202 / 307 / 343 |

On the idle machine, alternating with the commit before any deferral: 1.51, 1.68 and 1.40% of a core
before, 0.78, 0.84 and 0.86% after.

## Not built

- **`io_uring`, waiting for 20 completions.** `poll` has no low-water mark for datagrams, and set-top boxes
  and phones commonly forbid `io_uring`.
- **Ticks at each source's exact timeout**, not every 10 ms. That should start repairs 5 ms earlier on
  average. It is the next idea.

## Modelling it

The bench first held deferred datagrams in a buffer, which cost the simulator 14% more time. With
arrival times the node's state evolves exactly as if it were awake, so the bench now passes each datagram
at once and postpones only the output.

## Limits

- A player estimates a chunk's delay at the arrival time, so its host [adds the deferral](bugs/play-delay-estimate-is-low.md).
- A loop that wakes more than 12 ms late passes the present time, so that a node that was frozen knows it.
