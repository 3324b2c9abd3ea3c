# A replaced origin's catch-up stopped the stream if the third origin failed meanwhile.

Status: fixed. Area: Origin.

**Found by** a model tester. On a slow link the leader resigned, and nothing was published for 6 to 11 s.

**Cause.** 24 downloads and their retries filled the link, so live chunks and polls were lost or late.

**Fix.** While the stream is live, the window for published chunks is 2 if the link has a queue, or if the third origin does not
answer. The second condition alone failed with a queue of 1 s, which was already full. The cost is a slower catch-up over a long
round trip while the third origin is down.

**Test.** `SlowCatchUpTest`.
