# On a slow link, `fetch` exited with 0 and wrote 4 s instead of a minute.

Status: fixed. Area: Origin.

**Found by** a model tester: origin 3, `slow_fetch_succeeds_with_a_few_seconds.py`.

**Cause.** When a missing chunk expired at the origin, the reader dropped everything before it, and never checked what
remained.

**Fix.** The check of [the chain](fetch-succeeds-with-missing-chunks.md) covers it: the command fails, and says that the
link is too slow. A fast link with a long round trip would then always have failed, because the window was 8 chunks. It
now grows with the smallest round trip, which a full queue does not inflate.

**Other options.** The origin could pin its log for a reader, but then one slow reader holds unbounded memory on the
leader.

My first test imitated the slow link with 60% loss, and passed without the fix, because the reader timed out. It now limits the rate.

**Tests.** `LoneOriginChainTest.CopyOverALinkSlowerThanTheStreamFails` and `CopyKeepsUpWithTheStreamAtALongRoundTrip`.
The script passes.
