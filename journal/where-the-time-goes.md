# Measuring where the time goes

## Problem

The report had one delay and one set of totals for a whole run. It could not say which phase, site or host was slow, and a trace of every packet is too large beyond a few thousand viewers.
[bench.md](../docs/bench.md#where-the-time-goes) describes the fields that replace the trace.

## Decisions

| Question | Choice | Why not the other |
|---|---|---|
| Edges and fog nodes see only ciphertext, so their recorders lack `t0` | Count arrivals by chunk and millisecond, and subtract `t0` at the merge | Giving each host the origin's catalog during the run needs another channel |
| A chunk has several causes | One cause for each, by a fixed order. A wait counts from a tenth of the delay | The longest phase would blame a repair for a keyframe that the player holds until a fixed age anyway |
| Most slow chunks only wait for an earlier one | They inherit its cause, in a separate column | "Waited in order" alone would be 62% of the slowest 1%, and name nothing to fix |
| The tail's threshold is known only after the merge | One histogram for each cause | Samples do not merge in a bounded size |
| A server's socket calls are inside the production event loop | Its system CPU time stands for them | Timers there would change the product |

## A first result

`million.toml` on 3 sites without core counts, shortened to 24 s with the cut and the dead site, at `--scale 0.005` on sockets; seed 1, one run at c99f12de. Milliseconds since `t0`:

| Phase | p50 | p90 | p99 |
|---|---|---|---|
| Last byte at the origin | 80 | 200 | 240 |
| Limit on the chunk's path | 133 | 252 | 315 |
| First stripe at the player | 166 | 327 | 667 |
| Decodable | 319 | 665 | 1,077 |
| Decodable in order | 348 | 754 | 1,103 |
| Released | 549 | 1,180 | 1,293 |

The release takes four times the limit. The keyframe hold causes 81% of the slowest 10% and 53% of the slowest 1%; rendition switches cause another 36% of the slowest 1%.
