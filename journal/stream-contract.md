# The stream's contract, and the input shaper

## Problem

Capacity was planned for the declared peak less 10%, because nothing bounded how long a peak lasts. On real-final.toml
that is 1.136 times the mean rate, all day, for a peak of 2 s in 20.

The origin also had three mechanisms for a backlog: a queue that kept the input's spacing less 2%, backdating after a
short pause of the process, and discarding after a long one. None covered a stall of the *encoder*. Its held-back input
has no spacing to keep, so it passed as one burst. On a full cluster of real processes, stopping ffmpeg for 3 s made 36
of 46 players skip 1,575 chunks, the last 6.9 s after it continued.

## The planning rate

An encoder guarantees a rate R and a buffer B. The backlog budget is half the playout deadline, and the stream may use
T = 80% of it. The rest is for jitter, and for what a stall leaves. The planning rate C is the lowest rate, at least R,
whose backlog stays within T.

| Model of the worst case | C for R = 4, peak P = 5, B = 2 s | Verdict |
|---|---|---|
| The peak rate until B is used up: B(P-C)/(P-R) | 4.55 | Too low: a keyframe arrives at once, whatever the one-second rate is |
| One whole second of P at once | 6.25 | The only strict bound, but above the peak rate itself |
| A keyframe of 0.5 s, then the peak rate | 4.71 | The first version |
| A keyframe of 0.25 s, then the peak rate | 4.62 | Chosen. The largest keyframe of real-final.toml is 0.2 s, and the rest of the budget covers more |
| All of B at once | 10 | Chosen if no peak is declared |

In the first version, the common `-bufsize` of twice `-maxrate`, declared without a peak, so cost 60% of the audience,
and long-peak.toml lost 5% (below). An operator was better off declaring nothing. C is now capped at the rate for no
buffer. Beyond the cap, the contract guarantees no more than the old rule did. The origin logs at its start which buffer
would be planned at the mean rate.

Only the origin evaluates the formula. The chunk header's second rate was the peak, and is now C. In an old log it
reads as a higher, safe planning rate. An edge counts a stream as above its contract only when the backlog at C exceeds
a threshold, at first the budget. Its earlier test of a 4 s window would, by calculation, have fired on every declared peak. The cost is a
later reaction to a true rise: the worst window's p99 in rate-rise.toml went from 788 to 1,022 ms, with no skip in either.

Simulator, one seed each, before fog nodes, edges and players changed for the backlog budget:

| Scenario | Planning | Carried | p50 / worst window's p99, ms | No skip |
|---|---|---|---|---|
| real-final at scale 0.25, bound 947 | Peak less 10% | 626 | 181 / 472 | 100% |
| | Contract, queues at the nodes | 717 | 243 / 816 | 100% |
| | Contract, shaped at the origin | 720 | 247 / 843 | 100% |
| long-peak, whose buffer is 3.2 s | Peak less 10%: 1.18 R | 312 | 429 / 1,255 | 99.7% |
| | Contract without the cap: 1.245 R | 297 | 348 / 864 | 100% |

With the cap, long-peak's backlog is about 1.2 s again. Edges then took its declared peak for a broken contract, and evicted
22 and 24 players on two seeds. Their threshold is now 1.25 budgets, the same as the shaper's limit below. Four seeds carry
311 to 313 in both variants, with no violation. Three seeds of rate-rise.toml did not change with the threshold.

## Where the shaper is

After the chunker, a backlog could already be replicated, and would survive a failover. But a sealed chunk has a
sequence number, and cannot be left out. The shaper is ahead of the chunker, so that it can discard. The chunker runs on
arrival times, and its timeout waits for earlier input that the shaper holds. On the present time, input that is over
250 ms old would time out at once, into chunks of one slice. With shaping, a failover also loses the shaper's queue.

## What to discard

[Media time](origin-media-time.md) has since replaced the counting of bytes in this section.

Three inputs look alike for their first second: what a stall held back, a stream above its rate, and a sender of whole
segments. Only the first may be discarded.

| Option | Why not |
|---|---|
| Discard whenever the backlog exceeds the budget | A stream with a wrong declaration would never play, even with spare capacity |
| Discard after every long silence | After an outage, the input is live, and nothing was held back |
| Drop the queue at the budget, and resume at the next keyframe | A catch-up at 3 times real time is cut several times, and leaves any backlog up to 1 s, which takes 25 s to drain |
| Date keyframes by their PTS | Exact, but needs timestamps, and the same fallback after lost input |
| Count bytes against the silence | Chosen |

After a silence beyond the budget, the shaper holds input to the planning rate in both variants, because what has left
cannot be discarded. If the backlog then exceeds the budget, it discards until a keyframe is live. That is so when the
bytes since the stall account for all but 0.2 s of the elapsed time, or when the input has not gained on 1.5 times its
rate for 100 ms. The second test covers a stream below its rate, and input that a socket dropped.

A silence counts only after 0.5 s of continuous input, which exempts senders of segments. A stream that was above its
rate is judged at its measured rate. After a pause of the origin itself, the queued input is known to be old, so none of
it is released.

The first version missed that backlogs add: a stall of 0.95 s and then a declared peak of 0.65 s make 1.6 s. It took that
for a broken contract, and released everything. The shaper now remembers the stall's share, and discards at 1.25 budgets.
A stream that exceeds its rate just after a stall can so lose one keyframe interval.

Input after a short pause is no longer backdated. Its deadline is later than the true one by at most the budget, and never
earlier, which was the old mechanism's fault in random scenario 309.

transients.toml at scale 0.25 with only an encoder stall, two seeds; nobody skipped:

| Stall | Variant | Carried | p50 / worst window's p99, ms | Input lost |
|---|---|---|---|---|
| 0.8 s | Queues at the nodes | 445, 444 | 587 / 995 | None |
| | Shaped | 446, 445 | 780 / 993 | None |
| 3 s | Queues at the nodes | 445, 444 | 202 / 373 | 3.66 s |
| | Shaped | 446, 445 | 202 / 372 | 3.66 s |

On real processes, the same 3 s stop of ffmpeg now makes none of 47 players skip, over SRT and over UDP.

## Measuring the need

The origin keeps 30 s of input sizes in 10 ms bins. One pass gives the buffer at the declared rate, and a bisection the
rate for the declared buffer. That rate is at least the window's mean: over a finite window, any buffer would otherwise
justify a rate that the stream cannot sustain. The match clock, whose `-bufsize` is 934 kbit, measures 674 to 693 kbit.
