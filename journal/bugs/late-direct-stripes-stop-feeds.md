# An edge whose direct stripes are late stops its feeds, and nearly all viewers skip.

Status: fixed. Area: Delivery.

**Found by** the simulator. `transient-fog-cpu-limit` began to miss its limit narrowly, with 88 skips in place of 60. That
looked like chance. Other seeds showed that the saved one had been lucky: 5 of 8 had about 3,000 skips before the change too.

**Cause.** The fault lasts 1.1 s, and the skips began 3 s after its end. Fog nodes had asked their subscribers to move, and
the edges granted direct stripes up to their capacity. With the statuses for the refused players on top, those stripes fell
behind. A direct stripe that is about to expire preceded the feeds, without any limit. Once all were that late, the edges'
feeds fell from 380 stripes a second to none. Each feed stripe serves 150 viewers, so the fog's output fell from 98 to
31 Mbps, and players left their nodes.

**Fix.** Feeds wait behind such stripes for at most 450 ms. Shorter limits did as well here, but broke the test that
lets a grant survive a backlog of feeds for 400 ms.

| Limit | Seeds that fail, of 9 | Skips |
|---|---|---|
| None | 7 | 20,393 |
| 450 ms | 2 | 595 |
| 250 ms | 1 | 570 |
| 100 ms | 1 | 604 |

**Cost.** An overcommitted edge now loses some direct stripes in place of all feeds. About 2% of the viewers
[still skip](fog-cpu-shortage-misses-floor.md), which breaks `timeliness` with two of the seeds.

**Test.** `DirectAllocatorTest.ExpiringStripesDelayFeedsOnlyBriefly` and `scenarios/random/transient-late-direct-stripes.toml`.
`scenarios/known-bugs/transient-fog-cpu-limit.toml` has a seed that still fails.
