# What each rule of a fog node gains

## Problem

The journal had figures for some of a fog node's rules: [retransmission and the drain](backlog-budget.md),
[burst probes](home-networking.md), [staggering](downlink-adaptation.md) and [the in-flight check](scattered-loss.md). Nine
others had none.

## Each rule by itself

Each row switches one rule off, in the simulator, over the default random schedules 2000 to 2139. Most skips in these schedules
have other causes, and any change of timing reshuffles a run, so differences of a few percent are noise.

| Without | Failed schedules | Skips: transient, severe | Other evidence | Kept |
|---|---|---|---|---|
| Nothing | 8 | 2,276 and 51,900 | | |
| A new chunk precedes an outage's retransmissions | 9 | 2,294 and 53,414 | Players starve in `BacklogTest.ShortDecreaseOfThePathMtu` | Yes |
| An early heartbeat when slots become free | 9 | 2,592 and 52,525 | | Yes |
| Feed requests every 80 ms while edges are silent | 9 | 2,276 and 52,192 | The gain is within the noise, and the rule is two lines | Yes |
| Revocable stripes are omitted during a backlog | 8 | 2,272 and 51,872 | With 88% of the audience, the median delay 9 s after a pause of the edges is 541 ms instead of 361 | Yes |
| Input from before a freeze is discarded | 8 | 2,276 and 51,924 | The p99 delay of `frozen-fog` at scale 0.15 is 474 and 342 ms instead of 321 and 326 | Yes |
| A nearly full node with long chunks offers no retransmissions | 8 | 2,309 and 51,900 | | No |
| A request waits for a stripe that the feed has yet to repair | 7 | 1,936 and 52,842 | | No |
| Discarding continues until the backlog is within its budget | 8 | 2,295 and 51,903 | | No |
| A reordered feed stripe counts as a repair | 8 | 2,276 and 51,486 | | No |

With all nine off, `transients.toml` at scale 0.12 had no skip. Nor had 80 short-fault schedules with the first and the last four off. That
suggested that the first rule could go too, and only the unit test showed otherwise. Random schedules are a weak test of a rule
that serves one kind of fault.

Without the last four, five stress scenarios at reduced scale carry the same viewers with no skip. Only `long-peak` differs, with
a p99 delay of 958 ms instead of 914 (one seed). `fog-heuristics.patch` restores them, on the commit that follows 1b40d43.
