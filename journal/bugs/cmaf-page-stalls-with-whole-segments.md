# With whole segments the CMAF page stalled, and without a CDN it could show nothing.

Status: fixed. Area: CMAF.

**Found by** measuring the start without a CDN, which a model tester had reported as 4.2 to 6.1 s. With HLS segments of 6 s the page stalled for 3.5
to 13 s in its first 20 s, also outside the rollout. With a window of 30 segments and no CDN it had no picture after 20 s.

**Cause.** The page set a delay of 2.5 s for every stream. To detect captions, Shaka Player reads a segment from the middle of the window, which is
older than the join. After a failed start, the page waited for 6 s.

**Fix.** The delay is three segments, or two without a CDN, unless the stream has low latency. Without a CDN the page detects no captions, and repeats
a failed start every 0.3 s. [The journal](../cdn-fallback-in-browsers.md#the-cmaf-page-without-a-cdn) has the times, which still miss 3 s for most
sources.

**Test.** `test_cmaf_page_plays_whole_segments_with_a_sufficient_delay`.
