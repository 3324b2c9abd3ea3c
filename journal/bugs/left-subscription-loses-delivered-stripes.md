# A player discarded the last stripes of a subscription that it had left, and skipped chunks that they completed.

Status: fixed. Area: Delivery.

**Found by** the simulator, once the checker counted fog stripes as delivered again (`decodable_chunk_skipped`). In 23 of
the 71 saved severe schedules, a player skipped a chunk of which 20 intact stripes had arrived up to 1.5 s before the deadline.

**Cause.** `FogSources` erased a subscription's key when the subscription ended or changed its track. Stripes that were
still queued or in flight could not be authenticated, although other sources did not replace them in time.

**Fix.** `RetiredSources` keeps up to 48 keys for twice `subscription_timeout`, and the player adds their stripes to the
current or the previous track. It keeps no key of a corrupt node, and uses none while it waits to rejoin. 3 of the 71
schedules still fail, for [other causes](decodable-chunk-is-skipped.md).

**Cost.** A search of those keys for each stripe. The node earns no credit for these stripes, as before.

**Wrong guesses.** The failures were once taken for false reports, and the rule was limited to edges. We then suspected
replaced edge channels, but ignoring their stripes left all 23 failures.

**Test.** `StripesOfEndedSubscriptionsCompleteTheirChunks`.
